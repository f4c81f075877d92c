# Lay this over six-million. See journal/waves-that-wait.md.
run: {start: d1 16:38, end: d1 16:42, workers: 1, sites: null}
timeline:
- {at: d1 16:38:02, do: protect, operator: day-shift, scope: all}
- {at: d1 16:38:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:51, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:39:50, do: cancel_event, event: E1, operator: day-shift}
- {at: d1 16:39:53, do: shed_transformer, event: S0, scope: t400, duration_min: 10}
- {at: d1 16:40:50, do: call_event, event: E2, operator: day-shift, scope: all, start: d1 16:57, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:40:53, do: shed_transformer, event: S1, scope: t30, duration_min: 10}
- {at: d1 16:40:57, do: shed_transformer, event: S2, scope: t700, duration_min: 10}
