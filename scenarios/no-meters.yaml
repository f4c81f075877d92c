# No transformer has a meter, so all other load must be estimated.
name: no-meters
seed: 107
grid:
  limit_x_nameplate: 1.3
  meters: {pct_of_transformers_without_meter: 100}
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
