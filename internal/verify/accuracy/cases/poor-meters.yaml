# Quarter-hour meters, a third of them missing, and errors in the map.
grid:
  limit_x_nameplate: 1.3
  pct_of_homes_on_wrong_transformer: 3
  meters: {interval_s: 900, lag_s: 300, pct_of_transformers_without_meter: 30}
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1}
