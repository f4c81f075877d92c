# Lay this over six-million.
run: {start: d1 16:38, end: 'd1 16:42:15', workers: 1, sites: null}
timeline:
- {at: d1 16:38:05, do: protect, operator: day-shift, scope: all}
- {at: d1 16:39:00, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:51, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:40:30, do: cancel_event, event: E1, operator: day-shift}
- {at: d1 16:41:30, do: call_event, event: E2, operator: day-shift, scope: all, start: d1 16:57, duration_min: 180, ask_kw_per_home: 2.5}
