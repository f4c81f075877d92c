# A calm night: gas_thermostat, inverter_strips, by_room, inverter_battery, solar, heavy_walls, bursts, night_setback, coarse_sensors, sun, no_holdout, series
name: night-31004
seed: 31004
run: {start: d1 13:20, end: d2 15:10}
devices:
  temperature_step_c: 0.5
grid:
  limit_x_nameplate: 1.5
  meters: {}
  feeders:
  - {name: ash, home_mix: drawn, transformers: [{count: 208, kva: 18, homes_each: 5}], unenrolled_homes_per_transformer: 0, unenrolled_home_mix: drawn}
  - {name: elm, home_mix: drawn, transformers: [{count: 19, kva: 51, homes_each: 14}], unenrolled_homes_per_transformer: 0, unenrolled_home_mix: drawn}
home_mixes_pct:
  drawn: {by_room: 4, gas_thermostat: 9, inverter: 13, inverter_battery: 4, inverter_strips: 35, solar: 35}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.122, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 1.2]}
  mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  appliance_bursts: {minutes: 15, sigma: 0.6}
  night_setback: {pct_of_homes: 38, c: {uniform: [1, 3]}, from: d1 22:30, until: d2 06:00}
home_types:
  by_room: {resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3}
  inverter: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]}
  inverter_battery: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25, battery_start_pct: {uniform: [50, 95]}}
  inverter_strips: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    backup_strip_kw: {uniform: [5, 8]}}
  solar: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25, solar_kw: {uniform: [4, 10]}, battery_habit: evening, battery_start_pct: {uniform: [93, 100]}}
weather:
  outdoor_c_by_zone: {default: [{at: d1 10:00, c: -7.4}, {at: d1 15:00, c: -6.8}, {at: d1 19:00, c: -9.6}, {at: d2 07:00, c: -12.6}, {at: d2 15:00, c: -7.8}, {at: d3 07:00, c: -10.6}]}
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}
timeline:
- {at: d1 15:00, do: call_event, event: E2, start: d2 02:00, duration_min: 240, ask_kw_per_home: 0.7, seed: 516883}
- {at: d1 15:03, do: call_event, event: E1, start: d1 16:00, duration_min: 240, ask_kw_per_home: 3, no_holdout: true}
