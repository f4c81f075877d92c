# What `rebound demo --stay` runs: a small mixed grid through three cold days, with one event to look at.
name: living-fleet
seed: 7
run: {start: d1 16:40, end: d4 16:40, clock_speedup_x: 10, servers: 3}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, region: west, weather_zone: default, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}
  - {name: meadow, region: west, weather_zone: default, home_mix: new_build, transformers: [{count: 8, kva: 50, homes_each: 20}]}
  - {name: quarry, region: east, weather_zone: default, home_mix: electric, cellular_pct: 80, transformers: [{count: 8, kva: 50, homes_each: 18}]}
timeline:
- {at: d1 16:45, do: call_event, event: Evening peak, operator: day-shift, scope: all, start: d1 16:55, duration_min: 120, ask_kw_per_home: 0.8}
