# The night is 3 °C colder than forecast.
name: warm-forecast
seed: 108
weather:
  outdoor_c_by_zone:
    default: [{at: d1 12:00, c: -11}, {at: d1 18:00, c: -14}, {at: d2 06:00, c: -16}]
  forecast_too_warm_by_c: 3
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
