# Two cuts ten hours apart, with water heaters. The run ends just after the second comes within reach of plans.
seed: 69
run: {start: d1 16:10, end: d1 19:10}
devices:
  temperature_step_c: 0.1
grid:
  pct_of_homes_on_wrong_transformer: 2
  limit_x_nameplate: 1.5
  meters: {pct_of_transformers_without_meter: 30, house_meters: {interval_s: 900, lag_s: 3600}}
  feeders:
  - {name: ash, home_mix: drawn, transformers: [{count: 116, kva: 37, homes_each: 9}], unenrolled_homes_per_transformer: 0, unenrolled_home_mix: drawn}
  - {name: elm, home_mix: drawn, transformers: [{count: 19, kva: 64, homes_each: 14}], unenrolled_homes_per_transformer: 0, unenrolled_home_mix: drawn}
home_mixes_pct:
  drawn: {heat_pump: 31, inverter_strips: 42, relay: 21, solar: 6}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.104, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 1.2]}
  mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  water_heater: {pct_of_homes: 62, kw: 4.5, store_kwh: {uniform: [9, 15]}, loss_kw: 0.07, calls_at_kwh_down: 0.8, floor_pct: 40,
    shower_kwh: 2.2, pct_in_showers: 65, draw_x: {lognormal_median: 0.92, sigma: 0.4},
    draw_kw_by_hour: {0: 0.09, 4: 0.15, 6: 0.6, 9: 0.6, 12: 0.4, 17: 0.55, 21: 0.62, 24: 0.09}}
  appliance_bursts: {minutes: 30, sigma: 0.6}
home_types:
  inverter_strips: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    backup_strip_kw: {uniform: [5, 8]}}
  relay: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.0, backup_strip_kw: 7.5, reports_nameplate: true, lockout_below_c: {uniform: [-19.8, -15.8]},
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]}
  solar: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25, solar_kw: {uniform: [4, 10]}, battery_habit: evening, battery_start_pct: {uniform: [46, 46]}}
weather:
  outdoor_c_by_zone: {default: [{at: d1 10:00, c: -6.7}, {at: d1 15:00, c: -7.2}, {at: d1 19:00, c: -10.3}, {at: d2 07:00, c: -12.6}, {at: d2 15:00, c: -8.8}, {at: d3 07:00, c: -12.6}]}
  forecast_too_warm_by_c: 2
timeline:
- {at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 240, ask_kw_per_home: 1.5}
- {at: d1 17:50, do: call_event, event: E2, start: d2 04:00, duration_min: 240, ask_kw_per_home: 0.8, with: E1, seed: 516883}
