# For `rebound sim bench --until 'd1 16:48:20'`: a call with emergency cuts beside it, its cancel, a call a minute later as a server is killed, and two targets.
# The last call is as in targets.yaml.
timeline:
- {at: d1 16:45:40, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:45:40.5, do: shed_transformer, event: S1, scope: t30, duration_min: 10}
- {at: d1 16:45:42, do: shed_transformer, event: S2, scope: t70, duration_min: 10}
- {at: d1 16:45:55, do: cancel_event, event: E1}
- {at: d1 16:46:55, do: call_event, event: retargeted, scope: all, start: d1 16:47, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:46:55.3, do: kill_servers, which: {pick: busiest}, restart_after_s: 10}
- {at: d1 16:47:30, do: retarget_event, event: retargeted, ask_kw_per_home: 0.3}
- {at: d1 16:47:50, do: retarget_event, event: retargeted, ask_kw_per_home: 0.5}
- {at: d1 16:53, do: call_event, event: previewed, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 0.3}
