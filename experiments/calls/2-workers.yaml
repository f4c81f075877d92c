# A call to 2 workers, and then one as the busiest is killed.
run: {end: 'd1 16:46:25', workers: 2}
timeline:
- {at: d1 16:45:30, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:45:45, do: cancel_event, event: E1}
- {at: d1 16:46:05, do: call_event, event: E2, scope: all, start: d1 17:00, duration_min: 170, ask_kw_per_home: 1.5}
- {at: d1 16:46:05.3, do: kill_servers, which: {pick: worker}, restart_after_s: 100}
