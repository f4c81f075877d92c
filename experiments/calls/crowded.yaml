# Lay this over speed-cold for `rebound sim bench`. It is the drills' rows for emergency cuts, a kill, targets and the feed, in a third of their time.
links:
  unreachable_pct_at_any_time: 0
  message_loss_pct: {wifi: 0, cellular: 0}
  reorder_pct: 0
  one_way_delay_s: {wifi: &none {p50: 0, p95: 0, p99: 0, max: 0}, cellular: *none}
run: {end: 'd1 16:49:05'}
timeline:
- {at: d1 16:45:40, do: call_event, event: unpreviewed, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:45:40.5, do: shed_transformer, event: S1, scope: t30, duration_min: 10}
- {at: d1 16:45:42, do: shed_transformer, event: S2, scope: t700, duration_min: 10}
- {at: d1 16:45:55, do: cancel_event, event: unpreviewed}
- {at: d1 16:46:12, do: call_event, event: with-a-kill, scope: all, start: d1 17:00, duration_min: 170, ask_kw_per_home: 1.5}
- {at: d1 16:46:12.3, do: kill_servers, which: {pick: busiest}, restart_after_s: 10}
- {at: d1 16:46:30, do: cancel_event, event: with-a-kill}
- {at: d1 16:46:42, do: call_event, event: retargeted, scope: all, start: d1 16:47, duration_min: 120, ask_kw_per_home: 0.3}
- {at: d1 16:48:00, do: retarget_event, event: retargeted, ask_kw_per_home: 0.47}
- {at: d1 16:48:10, do: retarget_event, event: retargeted, ask_kw_per_home: 0.18}
- {at: d1 16:48:20, do: retarget_event, event: retargeted, ask_kw_per_home: 0.58}
- {at: d1 16:49:02, do: call_event, event: previewed, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 0.3}
