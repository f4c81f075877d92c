# The coldest hour of the night, with recovery running into the breakfast peak.
name: morning
seed: 102
run: {start: d1 04:30, end: d1 19:00}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 00:00, c: -14}, {at: d1 06:30, c: -18}, {at: d1 14:00, c: -8}, {at: d1 20:00, c: -11}]
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
timeline:
- {at: d1 05:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d1 06:00, duration_min: 150, ask_kw_per_home: 1.0}
