# Modulating heat pumps hold their rooms still, and so show nothing of their houses until they are preheated for a morning's cut.
name: inverters-preheat
seed: 31015
run: {start: d1 16:30, end: d1 22:50}
home_mixes_pct: {street: {inverter: 35, inverter_battery: 65}}
home_types:
  inverter: &pump
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    heat_pump_kw: 3.2
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
  inverter_battery: {<<: *pump, battery_kwh: 12, battery_kw: 5, battery_start_pct: {uniform: [50, 95]}, battery_reserve_pct: 25}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.121, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}
  mass: {kwh_per_c: {uniform: [3, 7]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
devices: {temperature_step_c: 0.1, power_error_pct: {uniform: [-8, 15]}}
grid: {limit_x_nameplate: 1.5, feeders: [{name: elm, home_mix: street, unenrolled_homes_per_transformer: 2, unenrolled_home_mix: street, transformers: [{count: 52, kva: 78, homes_each: 20}]}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 15:00, c: -9.2}, {at: d1 19:00, c: -14.4}, {at: d2 07:00, c: -15.6}, {at: d2 15:00, c: -10.3}]}
  forecast_too_warm_by_c: 2
timeline: [{at: d1 18:00, do: call_event, event: E1, start: d2 06:00, duration_min: 180, ask_kw_per_home: 2.5}]
