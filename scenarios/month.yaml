# Thirty days of two events a day, to see that memory stays flat and what the record takes on disk.
name: month
seed: 47
run: {start: d1 04:00, end: d31 04:00}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: town, weather_zone: default, home_mix: typical, transformers: [{count: 80, kva: 50, homes_each: 20}, {count: 5, kva: 75, homes_each: 28}]}
  - {name: farms, weather_zone: default, home_mix: typical, cellular_pct: 85, transformers: [{count: 26, kva: 25, homes_each: 10}]}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 00:00, c: -7}, {at: d10 00:00, c: -11}, {at: d20 00:00, c: -5}, {at: d31 12:00, c: -10}]
timeline:
- {at: d1 06:30, do: call_event, event: E1, operator: desk, scope: all, start: d1 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 17:00, do: call_event, event: E2, operator: desk, scope: all, start: d1 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d2 06:30, do: call_event, event: E3, operator: desk, scope: all, start: d2 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d2 17:00, do: call_event, event: E4, operator: desk, scope: all, start: d2 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d3 06:30, do: call_event, event: E5, operator: desk, scope: all, start: d3 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d3 17:00, do: call_event, event: E6, operator: desk, scope: all, start: d3 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d4 06:30, do: call_event, event: E7, operator: desk, scope: all, start: d4 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d4 17:00, do: call_event, event: E8, operator: desk, scope: all, start: d4 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d5 06:30, do: call_event, event: E9, operator: desk, scope: all, start: d5 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d5 17:00, do: call_event, event: E10, operator: desk, scope: all, start: d5 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d6 06:30, do: call_event, event: E11, operator: desk, scope: all, start: d6 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d6 17:00, do: call_event, event: E12, operator: desk, scope: all, start: d6 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d7 06:30, do: call_event, event: E13, operator: desk, scope: all, start: d7 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d7 17:00, do: call_event, event: E14, operator: desk, scope: all, start: d7 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d8 06:30, do: call_event, event: E15, operator: desk, scope: all, start: d8 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d8 17:00, do: call_event, event: E16, operator: desk, scope: all, start: d8 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d9 06:30, do: call_event, event: E17, operator: desk, scope: all, start: d9 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d9 17:00, do: call_event, event: E18, operator: desk, scope: all, start: d9 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d10 06:30, do: call_event, event: E19, operator: desk, scope: all, start: d10 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d10 17:00, do: call_event, event: E20, operator: desk, scope: all, start: d10 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d11 06:30, do: call_event, event: E21, operator: desk, scope: all, start: d11 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d11 17:00, do: call_event, event: E22, operator: desk, scope: all, start: d11 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d12 06:30, do: call_event, event: E23, operator: desk, scope: all, start: d12 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d12 17:00, do: call_event, event: E24, operator: desk, scope: all, start: d12 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d13 06:30, do: call_event, event: E25, operator: desk, scope: all, start: d13 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d13 17:00, do: call_event, event: E26, operator: desk, scope: all, start: d13 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d14 06:30, do: call_event, event: E27, operator: desk, scope: all, start: d14 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d14 17:00, do: call_event, event: E28, operator: desk, scope: all, start: d14 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d15 06:30, do: call_event, event: E29, operator: desk, scope: all, start: d15 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d15 17:00, do: call_event, event: E30, operator: desk, scope: all, start: d15 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d16 06:30, do: call_event, event: E31, operator: desk, scope: all, start: d16 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d16 17:00, do: call_event, event: E32, operator: desk, scope: all, start: d16 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d17 06:30, do: call_event, event: E33, operator: desk, scope: all, start: d17 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d17 17:00, do: call_event, event: E34, operator: desk, scope: all, start: d17 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d18 06:30, do: call_event, event: E35, operator: desk, scope: all, start: d18 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d18 17:00, do: call_event, event: E36, operator: desk, scope: all, start: d18 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d19 06:30, do: call_event, event: E37, operator: desk, scope: all, start: d19 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d19 17:00, do: call_event, event: E38, operator: desk, scope: all, start: d19 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d20 06:30, do: call_event, event: E39, operator: desk, scope: all, start: d20 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d20 17:00, do: call_event, event: E40, operator: desk, scope: all, start: d20 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d21 06:30, do: call_event, event: E41, operator: desk, scope: all, start: d21 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d21 17:00, do: call_event, event: E42, operator: desk, scope: all, start: d21 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d22 06:30, do: call_event, event: E43, operator: desk, scope: all, start: d22 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d22 17:00, do: call_event, event: E44, operator: desk, scope: all, start: d22 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d23 06:30, do: call_event, event: E45, operator: desk, scope: all, start: d23 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d23 17:00, do: call_event, event: E46, operator: desk, scope: all, start: d23 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d24 06:30, do: call_event, event: E47, operator: desk, scope: all, start: d24 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d24 17:00, do: call_event, event: E48, operator: desk, scope: all, start: d24 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d25 06:30, do: call_event, event: E49, operator: desk, scope: all, start: d25 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d25 17:00, do: call_event, event: E50, operator: desk, scope: all, start: d25 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d26 06:30, do: call_event, event: E51, operator: desk, scope: all, start: d26 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d26 17:00, do: call_event, event: E52, operator: desk, scope: all, start: d26 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d27 06:30, do: call_event, event: E53, operator: desk, scope: all, start: d27 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d27 17:00, do: call_event, event: E54, operator: desk, scope: all, start: d27 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d28 06:30, do: call_event, event: E55, operator: desk, scope: all, start: d28 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d28 17:00, do: call_event, event: E56, operator: desk, scope: all, start: d28 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d29 06:30, do: call_event, event: E57, operator: desk, scope: all, start: d29 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d29 17:00, do: call_event, event: E58, operator: desk, scope: all, start: d29 17:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d30 06:30, do: call_event, event: E59, operator: desk, scope: all, start: d30 07:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d30 17:00, do: call_event, event: E60, operator: desk, scope: all, start: d30 17:30, duration_min: 120, ask_kw_per_home: 0.7}
