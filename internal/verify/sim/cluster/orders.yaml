# The fleet for seeds that try every operator's action. Some links fail, so that not every device is within reach.
name: orders
run: {start: d1 17:40, end: d1 20:40}
grid:
  limit_x_nameplate: 1.2
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 2, kva: 15, homes_each: 4}]}
  - {name: elm, weather_zone: default, home_mix: typical, cellular_pct: 60, transformers: [{count: 1, kva: 15, homes_each: 4}]}
weather:  # steady, so that the homes can give tomorrow what they can today
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -10}]}
timeline:
- {at: d1 18:05, do: cut_links, scope: all, pct_of_devices: 20, for_min: 25}
- {at: d1 18:40, do: override_wave, scope: all, pct_of_homes: 10, within_min: 20}
- {at: d1 19:00, do: redeliver_old_plans, scope: all, pct_of_devices: 100}
