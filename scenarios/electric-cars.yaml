# A fifth of the homes plug in a car while the rest are recovering.
name: electric-cars
seed: 105
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
home_model:
  uncontrolled_ev: {pct_of_homes: 20, kw: 7.2, starts_between: [d1 17:30, d1 23:00], kwh: {uniform: [6, 30]}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
