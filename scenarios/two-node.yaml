# Light air and heavy walls: rooms cool quickly at first, and the walls take long to pay back.
name: two-node
seed: 101
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
home_model:
  heat_capacity_kwh_per_c: {uniform: [0.8, 2]}
  mass: {kwh_per_c: {uniform: [5, 12]}, coupling_kw_per_c: {uniform: [1.5, 4]}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
