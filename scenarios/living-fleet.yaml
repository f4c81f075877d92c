# What `rebound demo --stay` runs: a small mixed grid through a cold week, with one event to look at and two booked.
name: living-fleet
seed: 7
run: {start: d1 16:40, end: d8 16:40, clock_speedup_x: 10, servers: 3}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, region: west, weather_zone: default, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}
  - {name: meadow, region: west, weather_zone: default, home_mix: new_build, transformers: [{count: 8, kva: 50, homes_each: 20}]}
  - {name: quarry, region: east, weather_zone: default, home_mix: electric, cellular_pct: 80, transformers: [{count: 8, kva: 50, homes_each: 18}]}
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
- {at: d1 16:42, do: protect, operator: day-shift, scope: east}
- {at: d1 16:45, do: call_event, event: Evening peak, operator: day-shift, scope: all, start: d1 16:55, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d1 16:47, do: call_event, event: Wednesday morning, operator: day-shift, scope: all, start: d3 06:00, duration_min: 180, ask_kw_per_home: 0.5}
- {at: d1 16:47, do: call_event, event: Wednesday evening, with: Wednesday morning, operator: day-shift, scope: all, start: d3 16:00, duration_min: 180, ask_kw_per_home: 0.5}
