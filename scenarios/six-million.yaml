# 2,000,000 homes with 6,000,000 devices, under protection and in real time: a call on the coldest night,
# the loss of a data centre, the surge of its devices, half an hour of the cut without it, and its servers' return with empty disks.
extends: deep-cold.yaml
name: six-million
seed: 46
run: {start: d1 16:38, end: d1 17:27, clock_speedup_x: 1, workers: 8, sites: {servers: [2, 2, 1], round_trip_ms: 40}}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: valley, region: west, home_mix: all_electric, split_into_feeders: 440, transformers: [{count: 60000, kva: 75, homes_each: 20}]}
  - {name: centre, region: west, home_mix: all_electric, split_into_feeders: 20, transformers: [{count: 500, kva: 500, homes_each: 160}]}
  - {name: uplands, region: east, weather_zone: hills, home_mix: all_electric, split_into_feeders: 230, transformers: [{count: 33000, kva: 75, homes_each: 20}]}
  - {name: farms, region: east, weather_zone: hills, home_mix: all_electric, split_into_feeders: 40, cellular_pct: 85, unreachable_pct_at_any_time: 10,
     transformers: [{count: 6000, kva: 37.5, homes_each: 10}]}
home_mixes_pct:
  all_electric: {by_room: 32, heat_pump: 38, heat_pump_strips: 8, gas_thermostat: 7, heat_pump_battery: 15}
home_types:
  by_room: {resistance_heat_kw: 8, heat_loss_x: 0.7, rooms: 4}
home_model:
  water_heater:
    pct_of_homes: 70
    kw: 4.5
    store_kwh: 9.9
    loss_kw: 0.07
    calls_at_kwh_down: 0.8
    floor_pct: 40
    draw_x: {lognormal_median: 0.92, sigma: 0.4}
    draw_kw_by_hour: {0: 0.09, 3: 0.08, 4: 0.17, 5: 0.45, 6: 0.58, 9: 0.6, 12: 0.41, 15: 0.39, 17: 0.55, 19: 0.61, 21: 0.62, 22: 0.39, 24: 0.09}
    shower_kwh: 2.2
    pct_in_showers: 65
  managed_ev: {pct_of_homes: 20, kw: 7.2, pct_of_nights: 70, plugs_in_between: [d1 15:00, d1 21:00], kwh: {uniform: [6, 30]}, full_by: d2 06:00}
timeline:
- {at: d1 16:39, do: protect, operator: day-shift, scope: all}
- {at: d1 16:43, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:53, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:46, do: kill_servers, which: {pick: site}, restart_after_s: 2280, disks: empty}
