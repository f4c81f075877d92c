# Three days with five events. Debt carries over, and residents tire of it.
name: cold-spell
seed: 103
run: {end: d4 07:00}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 14:00, c: -8}, {at: d2 06:00, c: -15}, {at: d2 14:00, c: -10}, {at: d3 06:00, c: -18}, {at: d3 14:00, c: -11}, {at: d4 06:00, c: -14}]
  forecast_too_warm_by_c: 1
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
residents: {override_rate_x_per_further_day: 1.5}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.0}
- {at: d2 06:20, do: call_event, event: E2, operator: night-shift, scope: all, start: d2 06:30, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d2 16:50, do: call_event, event: E3, operator: day-shift, scope: all, start: d2 17:00, duration_min: 180, ask_kw_per_home: 1.0}
- {at: d3 06:20, do: call_event, event: E4, operator: night-shift, scope: all, start: d3 06:30, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d3 14:00, do: call_event, event: E5, operator: day-shift, scope: all, start: d3 17:00, duration_min: 180, ask_kw_per_home: 1.0}
