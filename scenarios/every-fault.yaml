# Every step that the other scenarios leave out, in one evening. It is meant for live mode as much as virtual.
name: every-fault
seed: 3
run: {start: d1 16:40, end: d1 20:00, servers: 5}
grid:
  limit_x_nameplate: 1.3
  pct_of_homes_on_wrong_transformer: 3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}
  - {name: ash, weather_zone: default, home_mix: new_build, transformers: [{count: 10, kva: 50, homes_each: 20}]}
device_clocks: {outliers: {pct_of_devices: 5, offset_s: {uniform: [-600, 600]}}}
timeline:
- {at: d1 16:45, do: slow_disk, which: {pick: busiest}, fsync_ms: 50, for_min: 20}
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, request_id: first, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 16:55, do: call_event, event: E1, operator: day-shift, request_id: first, via: other, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 17:05, do: step_server_clock, which: {pick: busiest}, by_s: 600}
- {at: d1 17:10, do: add_server}
- {at: d1 17:15, do: derate_transformers, scope: oak, most_loaded: 3, limit_pct_of_before: 80}
- {at: d1 17:20, do: correct_transformer_map, pct_of_errors: 100}
- {at: d1 17:25, do: remove_server, which: {pick: busiest}}
- {at: d1 17:30, do: unenroll_homes, scope: all, homes: 5}
- {at: d1 17:35, do: freeze_meter_readings, scope: oak, pct_of_transformers: 30, for_min: 60}
- {at: d1 17:40, do: partition_servers, which: {pick: busiest}, for_s: 600, one_way: true}
- {at: d1 17:43, do: call_event, event: E0, operator: night-shift, via: minority, expect: error, scope: ash, start: d1 17:30, duration_min: 30, ask_kw_per_home: 0.2}
- {at: d1 17:55, do: replace_server, which: {pick: random}}
- {at: d1 18:00, do: battery_storm_reserve, scope: ash, pct_of_homes: 30, new_reserve_pct: 80}
- {at: d1 18:10, do: rolling_restart_servers, gap_s: 120}
- {at: d1 18:15, do: override_wave, scope: oak, pct_of_homes: 10, within_min: 5}
- {at: d1 18:35, do: extend_event, event: E1, operator: night-shift, by_min: -10}
- {at: d1 18:45, do: power_loss_servers, which: all, restart_after_s: 300}
- {at: d1 19:05, do: grid_outage, scope: ash, for_min: 10, links_return_after_s: 120}
- {at: d1 19:25, do: cut_links, scope: oak, pct_of_devices: 80, for_min: 10, connections: reset, return_within_s: 30, pct_connecting_twice: 10}
