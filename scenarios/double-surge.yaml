# Twice the surge of surge.yaml, with a server killed at the call and again in the middle of the surge. For `rebound sim bench`.
name: double-surge
seed: 43
run: {start: d1 16:45, end: d1 16:50, clock_speedup_x: 1, servers: 5}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: valley, region: west, weather_zone: default, home_mix: typical, split_into_feeders: 120,
     transformers: [{count: 15000, kva: 50, homes_each: 20}, {count: 1000, kva: 75, homes_each: 28}]}
  - {name: lakeside, region: west, weather_zone: default, home_mix: new_build, split_into_feeders: 12,
     transformers: [{count: 1500, kva: 50, homes_each: 20}]}
  - {name: centre, region: west, weather_zone: default, home_mix: electric, split_into_feeders: 3,
     transformers: [{count: 100, kva: 500, homes_each: 160}, {count: 400, kva: 50, homes_each: 23}]}
  - {name: uplands, region: east, weather_zone: hills, home_mix: typical, split_into_feeders: 70,
     transformers: [{count: 10000, kva: 50, homes_each: 20}]}
  - {name: farms, region: east, weather_zone: hills, home_mix: typical, split_into_feeders: 12, cellular_pct: 85, unreachable_pct_at_any_time: 10,
     transformers: [{count: 1600, kva: 25, homes_each: 10}, {count: 400, kva: 10, homes_each: 2}]}
weather:
  outdoor_c_by_zone:
    hills: [{at: d1 12:00, c: -11}, {at: d1 18:00, c: -14}, {at: d2 06:00, c: -15}]
  forecast_too_warm_by_c: 0.5
timeline:
- {at: d1 16:45:40, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d1 16:45:55, do: cancel_event, event: E1, operator: day-shift}
- {at: d1 16:46:00, do: cut_links, scope: all, devices: 400000, for_min: 1.5, return_within_s: 30, buffered_reports_per_device: 12, pct_connecting_twice: 5}
- {at: d1 16:47:00, do: call_event, event: E2, operator: night-shift, scope: all, start: d1 17:03, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d1 16:47:00.3, do: kill_servers, which: {pick: busiest}, restart_after_s: 20}
- {at: d1 16:47:42, do: kill_servers, which: {pick: busiest}, restart_after_s: 60}
