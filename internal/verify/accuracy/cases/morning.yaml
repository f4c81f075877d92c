# A morning event, as a deep frost lifts.
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
run: {start: d1 05:00, end: d1 21:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -22}, {at: d1 06:00, c: -27}, {at: d1 14:00, c: -15}, {at: d1 22:00, c: -19}]}}
timeline:
- {at: d1 06:20, do: call_event, event: E1, start: d1 06:30, duration_min: 180, ask_kw_per_home: 1}
