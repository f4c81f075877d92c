# The first of two cuts is extended, which lowers the ceiling of the hour that it gains.
seed: 9
run: {start: d2 00:20, end: d2 06:39}
devices:
  temperature_step_c: 0.1
  pct_that_ignore_plans: 1
grid:
  pct_of_homes_on_wrong_transformer: 2
  limit_x_nameplate: 1.5
  meters: {pct_of_transformers_without_meter: 30}
  feeders:
  - {name: ash, home_mix: drawn, transformers: [{count: 116, kva: 41, homes_each: 9}], unenrolled_homes_per_transformer: 2, unenrolled_home_mix: drawn}
  - {name: elm, home_mix: drawn, transformers: [{count: 29, kva: 42, homes_each: 9}], unenrolled_homes_per_transformer: 2, unenrolled_home_mix: drawn}
home_mixes_pct:
  drawn: {heat_pump: 58, inverter: 8, inverter_strips: 34}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.114, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 1.2]}
  mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  managed_ev: {pct_of_homes: 21, kw: {uniform: [7, 9.6]}, pct_of_nights: 70, kwh: {uniform: [6, 30]},
    plugs_in_between: [d1 17:00, d1 21:30], full_by: d2 06:45}
  appliance_bursts: {minutes: 30, sigma: 0.6}
  window_m2: {uniform: [2, 6]}
home_types:
  inverter: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]}
  inverter_strips: {compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}],
    backup_strip_kw: {uniform: [5, 8]}}
weather:
  outdoor_c_by_zone: {default: [{at: d1 10:00, c: -18.4}, {at: d1 15:00, c: -18.1}, {at: d1 19:00, c: -21.8}, {at: d2 07:00, c: -23.2}, {at: d2 15:00, c: -19.3}, {at: d3 07:00, c: -24.4}]}
timeline:
- {at: d2 02:00, do: call_event, event: E1, start: d2 06:00, duration_min: 60, ask_kw_per_home: 1}
- {at: d2 02:00, do: call_event, event: E2, start: d2 16:00, duration_min: 60, ask_kw_per_home: 0.5, with: E1, seed: 516883}
- {at: d2 04:59, do: power_loss_servers, which: {pick: busiest}, restart_after_s: 600, seed: 676482}
- {at: d2 06:35, do: extend_event, event: E1, by_min: 60, seed: 5873}
