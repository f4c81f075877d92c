# Two tight streets under protection. Each run adds its own power cuts, and links that fail as plans take over.
name: protection
run: {start: d1 16:30, end: d1 20:50}
grid:
  limit_x_nameplate: 1.1
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 20, homes_each: 7}]}
  - {name: elm, weather_zone: default, home_mix: typical, cellular_pct: 60, transformers: [{count: 1, kva: 17, homes_each: 6}]}
timeline:
- {at: d1 18:40, do: override_wave, scope: all, pct_of_homes: 10, within_min: 40}
- {at: d1 19:00, do: redeliver_old_plans, scope: all, pct_of_devices: 100}
