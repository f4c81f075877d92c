# Batteries give most of a deep cut of one hour, on small transformers whose load stays level all day.
run: {start: d2 03:30, end: d2 17:00}
weather:
  outdoor_c_by_zone: {default: [{at: d1 19:00, c: -21.2}, {at: d2 07:00, c: -23.2}, {at: d2 15:00, c: -20}, {at: d3 07:00, c: -22.8}]}
  forecast_too_warm_by_c: 2
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: ash, home_mix: stored, transformers: [{count: 80, kva: 17, homes_each: 5}]}]
links: {report_interval_s: 30}
devices: {power_error_pct: {uniform: [-8, 15]}}
home_mixes_pct:
  stored: {inverter_battery: 70, inverter: 20, by_room: 10}
home_types:
  by_room: {resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3}
  inverter: &inverter
    heat_pump_kw: 3.2
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
  inverter_battery: {<<: *inverter, battery_kwh: 12, battery_kw: 5, battery_start_pct: {uniform: [50, 95]}, battery_reserve_pct: 25}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.114, sigma: 0.2}
  heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}
  mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
timeline:
- {at: d2 05:00, do: call_event, event: E1, start: d2 06:00, duration_min: 60, ask_kw_per_home: 1.5}
