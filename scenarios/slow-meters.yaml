# Meters read every 15 minutes and report late, a third of transformers have none, and some freeze.
name: slow-meters
seed: 106
grid:
  limit_x_nameplate: 1.3
  meters: {interval_s: 900, lag_s: 600, noise_pct: 2, pct_of_transformers_without_meter: 33}
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 17:30, do: freeze_meter_readings, scope: all, pct_of_transformers: 25, for_min: 300}
