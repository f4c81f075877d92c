# For `rebound sim bench`: the fleet of speed.yaml at rest for a quarter of an hour, so that the cost of a report includes all periodic work.
name: rest
seed: 43
run: {start: d1 16:30, end: d1 16:47, clock_speedup_x: 1, servers: 5}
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
- {at: d1 16:46:20, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.8}
