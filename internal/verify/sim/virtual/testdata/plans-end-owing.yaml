# Baseboards in light air and water heaters are asked for a deep cut in the cold. The run ends before it begins.
seed: 5019
home_mixes_pct: {drawn: {by_room: 65, inverter: 20, inverter_strips: 15}}
home_types:
  inverter: {compressor_min_off_s: 300, compressor_min_on_s: 300, heat_pump_kw: 3.2, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}, speeds: [{heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}, {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]}
  inverter_strips: {compressor_min_off_s: 300, compressor_min_on_s: 300, heat_pump_kw: 3.2, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}, speeds: [{heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}, {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}], backup_strip_kw: {uniform: [5, 8]}}
  by_room: {resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.118, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 1.2]}
  mass: {kwh_per_c: {uniform: [3, 7]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  water_heater: {kw: 4.5, store_kwh: {uniform: [9, 15]}, loss_kw: 0.07, calls_at_kwh_down: 0.8, floor_pct: 40, shower_kwh: 2.2, pct_in_showers: 65, draw_x: {lognormal_median: 0.92, sigma: 0.4}, draw_kw_by_hour: {0: 0.09, 4: 0.15, 6: 0.6, 9: 0.6, 12: 0.4, 17: 0.55, 21: 0.62, 24: 0.09}, pct_of_homes: 70}
devices: {}
grid:
  limit_x_nameplate: 1.5
  pct_of_homes_on_wrong_transformer: 2
  meters: {pct_of_transformers_without_meter: 30}
  feeders: [{name: ash, home_mix: drawn, unenrolled_homes_per_transformer: 0, unenrolled_home_mix: drawn, transformers: [{count: 52, kva: 99, homes_each: 20}]}]
weather:
  outdoor_c_by_zone: {default: [{at: d1 10:00, c: -16.8}, {at: d1 15:00, c: -14.8}, {at: d1 19:00, c: -18.4}, {at: d2 07:00, c: -22.7}, {at: d2 15:00, c: -16.0}, {at: d3 07:00, c: -22.2}]}
  forecast_too_warm_by_c: 0
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}
timeline: [{do: call_event, scope: all, duration_min: 180, at: d1 15:00, event: E1, start: d1 16:00, ask_kw_per_home: 1.5}]
run: {start: d1 13:30, end: d1 15:50}
