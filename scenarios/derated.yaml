# A fifth of the transformers are derated below their normal load in the middle of the cut.
name: derated
seed: 512
grid:
  limit_x_nameplate: 1.3
  pct_of_homes_on_wrong_transformer: 5
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 18:30, do: derate_transformers, scope: all, most_loaded: 12, limit_pct_of_before: 75}
- {at: d1 19:00, do: freeze_meter_readings, scope: all, pct_of_transformers: 30, for_min: 180}
