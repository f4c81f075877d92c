# Just enough homes for a holdout, where the ask leaves room.
name: holdouts
run: {start: d1 17:40, end: d1 19:00}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 30, kva: 75, homes_each: 20}]}
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 25, kva: 75, homes_each: 20}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -10}]}
