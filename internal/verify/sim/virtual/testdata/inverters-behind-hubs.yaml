# Drawn night 21035, with a third of its first feeder and none of its faults.
seed: 21035
run: {start: d1 16:10, end: d2 06:10}
devices:
  temperature_step_c: 0.5
  power_error_pct: {uniform: [-8, 15]}
  pct_that_ignore_plans: 1
  pct_behind_hubs: 100
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: ash, home_mix: drawn, transformers: [{count: 40, kva: 30, homes_each: 9}]}
home_mixes_pct:
  drawn: {inverter: 100}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.119, sigma: 0.2}
  appliance_bursts: {minutes: 15, sigma: 0.6}
  window_m2: {uniform: [2, 6]}
home_types:
  inverter: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 10:00, c: -11.0}, {at: d1 15:00, c: -9.8}, {at: d1 19:00, c: -12.2}, {at: d2 07:00, c: -16.0}, {at: d2 15:00, c: -9.8}, {at: d3 07:00, c: -14.0}]}
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}
timeline:
- {at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
