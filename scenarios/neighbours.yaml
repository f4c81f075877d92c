# Under half of each transformer's homes are enrolled, and the map has one in twenty on the wrong transformer.
name: neighbours
seed: 104
grid:
  limit_x_nameplate: 1.3
  pct_of_homes_on_wrong_transformer: 5
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, unenrolled_homes_per_transformer: 11, unenrolled_home_mix: heat_pumps,
     transformers: [{count: 160, kva: 50, homes_each: 9}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 18:30, do: correct_transformer_map, pct_of_errors: 50}
