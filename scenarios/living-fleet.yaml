# What `rebound demo --stay` runs: a small mixed grid through a cold week. Real servers take over on Thursday at 16:40.
name: living-fleet
seed: 7
run: {start: d1 12:00, end: d11 16:40, clock_speedup_x: 10, servers: 3}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, region: west, weather_zone: default, home_mix: typical, transformers: [{count: 8, kva: 50, homes_each: 20}]}
  - {name: meadow, region: west, weather_zone: default, home_mix: new_build, transformers: [{count: 3, kva: 50, homes_each: 20}]}
  - {name: quarry, region: east, weather_zone: default, home_mix: electric, cellular_pct: 80, transformers: [{count: 5, kva: 50, homes_each: 18}]}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 14:00, c: -7}, {at: d2 06:00, c: -14}, {at: d2 14:00, c: -9}, {at: d3 06:00, c: -13}, {at: d3 14:00, c: -8}, {at: d4 06:00, c: -12},
      {at: d4 14:00, c: -8}, {at: d5 06:00, c: -12}, {at: d5 14:00, c: -4}, {at: d6 06:00, c: -6}, {at: d6 14:00, c: 0}, {at: d7 06:00, c: -8},
      {at: d7 14:00, c: -5}, {at: d8 06:00, c: -17}, {at: d8 14:00, c: -11}, {at: d9 06:00, c: -15}, {at: d9 14:00, c: -7}, {at: d10 06:00, c: -10}, {at: d10 14:00, c: -5},
      {at: d11 06:00, c: -11}, {at: d11 14:00, c: -6}, {at: d12 06:00, c: -12}]
links: {report_interval_s: 20}
home_model:
  water_heater:
    pct_of_homes: 25
    kw: 4.5
    store_kwh: 9.9
    loss_kw: 0.07
    calls_at_kwh_down: 0.8
    floor_pct: 40
    draw_x: {lognormal_median: 0.92, sigma: 0.4}
    draw_kw_by_hour: {0: 0.09, 3: 0.08, 4: 0.17, 5: 0.45, 6: 0.58, 9: 0.6, 12: 0.41, 15: 0.39, 17: 0.55, 19: 0.61, 21: 0.62, 22: 0.39, 24: 0.09}
    shower_kwh: 2.2
    pct_in_showers: 65
  managed_ev: {pct_of_homes: 8, kw: 7.2, pct_of_nights: 70, plugs_in_between: [d1 15:00, d1 21:00], kwh: {uniform: [6, 30]}, full_by: d2 06:00}
timeline:
- {at: d1 12:10, do: protect, operator: day-shift, scope: east}
- {at: d1 16:50, do: call_event, event: Monday evening, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d2 06:20, do: call_event, event: Tuesday morning, operator: night-shift, scope: west, start: d2 06:30, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d2 16:50, do: call_event, event: Tuesday evening, operator: day-shift, scope: all, start: d2 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d2 18:20, do: extend_event, event: Tuesday evening, operator: day-shift, by_min: 30}
- {at: d3 11:00, do: call_event, event: Wednesday evening, operator: day-shift, scope: all, start: d3 16:00, duration_min: 180, ask_kw_per_home: 0.8}
- {at: d4 09:00, do: grid_outage, scope: east, for_min: 60}
- {at: d4 16:45, do: call_event, event: Thursday evening, operator: day-shift, scope: all, start: d4 16:55, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d4 16:47, do: call_event, event: Cold snap morning, operator: day-shift, scope: all, start: d8 06:00, duration_min: 180, ask_kw_per_home: 0.5}
- {at: d4 16:47, do: call_event, event: Cold snap evening, with: Cold snap morning, operator: day-shift, scope: all, start: d8 16:00, duration_min: 180, ask_kw_per_home: 0.5}
