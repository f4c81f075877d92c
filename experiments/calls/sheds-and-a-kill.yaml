# Two emergency cuts beside a call, and then a call as the busiest server is killed.
run: {end: 'd1 16:46:45'}
timeline:
- {at: d1 16:45:40, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:45:40.5, do: shed_transformer, event: S1, scope: t30, duration_min: 10}
- {at: d1 16:45:42, do: shed_transformer, event: S2, scope: t700, duration_min: 10}
- {at: d1 16:45:55, do: cancel_event, event: E1}
- {at: d1 16:46:20, do: call_event, event: E2, scope: all, start: d1 17:00, duration_min: 170, ask_kw_per_home: 1.5}
- {at: d1 16:46:20.3, do: kill_servers, which: {pick: busiest}, restart_after_s: 100}
