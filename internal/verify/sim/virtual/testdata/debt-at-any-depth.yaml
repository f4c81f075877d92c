# A mild evening on a feeder with little room after the cut. It ends as the call is answered.
seed: 5030
run: {start: d1 16:20, end: d1 17:52}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 10:00, c: -4.8}, {at: d1 15:00, c: -4.7}, {at: d1 19:00, c: -7.0}, {at: d2 07:00, c: -9.9}, {at: d2 15:00, c: -3.9}, {at: d3 07:00, c: -8.6}]
  forecast_too_warm_by_c: 0
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}
grid:
  limit_x_nameplate: 1.5
  pct_of_homes_on_wrong_transformer: 0
  meters: {pct_of_transformers_without_meter: 0}
  feeders: [{name: ash, home_mix: drawn, unenrolled_homes_per_transformer: 2, unenrolled_home_mix: drawn, transformers: [{count: 75, kva: 71, homes_each: 14}]}]
home_mixes_pct: {drawn: {inverter: 15, relay: 30, solar: 20, by_room: 35}}
home_types:
  inverter:
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    heat_pump_kw: 3.2
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds: [{heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}, {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]
  relay:
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    heat_pump_kw: 3.0
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    backup_strip_kw: 7.5
    reports_nameplate: true
    lockout_below_c: {uniform: [-19.8, -15.8]}
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]
  solar:
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    heat_pump_kw: 3.2
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds: [{heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}, {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]
    battery_kwh: 12
    battery_kw: 5
    battery_start_pct: {uniform: [92, 92]}
    battery_reserve_pct: 25
    solar_kw: {uniform: [4, 10]}
    battery_habit: evening
  by_room:
    resistance_heat_kw: {uniform: [8, 12]}
    heat_loss_x: 0.75
    rooms: 3
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.101, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}
  mass: {kwh_per_c: {uniform: [3, 7]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  water_heater: {kw: 4.5, store_kwh: {uniform: [9, 15]}, loss_kw: 0.07, calls_at_kwh_down: 0.8, floor_pct: 40, shower_kwh: 2.2, pct_in_showers: 65, draw_x: {lognormal_median: 0.92, sigma: 0.4}, draw_kw_by_hour: {0: 0.09, 4: 0.15, 6: 0.6, 9: 0.6, 12: 0.4, 17: 0.55, 21: 0.62, 24: 0.09}, pct_of_homes: 54}
  appliance_bursts: {minutes: 30, sigma: 0.6}
devices: {temperature_step_c: 0.56, power_error_pct: {uniform: [-8, 15]}, pct_that_ignore_plans: 1}
timeline:
- {do: call_event, scope: all, duration_min: 120, at: d1 17:50, event: E1, start: d1 18:00, ask_kw_per_home: 1}
