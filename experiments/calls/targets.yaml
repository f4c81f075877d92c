# For `rebound sim bench --until 'd1 16:47:50'`: the drills' rows for targets and the feed, by themselves.
# The last call is never made. Its name keeps the benchmark from moving shards first.
timeline:
- {at: d1 16:45:40, do: call_event, event: retargeted, scope: all, start: d1 16:46, duration_min: 120, ask_kw_per_home: 0.3}
- {at: d1 16:47:00, do: retarget_event, event: retargeted, ask_kw_per_home: 0.47}
- {at: d1 16:47:10, do: retarget_event, event: retargeted, ask_kw_per_home: 0.18}
- {at: d1 16:47:20, do: retarget_event, event: retargeted, ask_kw_per_home: 0.58}
- {at: d1 16:53, do: call_event, event: previewed, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 0.3}
