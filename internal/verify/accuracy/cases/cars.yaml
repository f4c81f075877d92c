# A third of homes charge a car in the evening.
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
home_model: {uncontrolled_ev: {pct_of_homes: 30, kw: 7.2, starts_between: [d1 17:00, d1 22:00], kwh: {uniform: [6, 20]}}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1}
