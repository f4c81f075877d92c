# Inverter heat pumps whose thermostats report whole degrees Fahrenheit, cut on a sunny morning. There is no fault.
name: coarse-thermostats-morning
seed: 9601
run: {start: d1 08:00, end: d1 15:00}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 06:00, c: -17}, {at: d1 14:00, c: -7}, {at: d2 06:00, c: -10}]
  forecast_too_warm_by_c: -2
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.41, 14.5: 0.3, 17: 0, 24: 0}
grid:
  limit_x_nameplate: 1.7
  feeders:
  - {name: elm, home_mix: inverters, transformers: [{count: 75, kva: 50, homes_each: 20}]}
home_mixes_pct:
  inverters: {inverter: 85, gas_thermostat: 15}
home_types:
  inverter:
    heat_pump_kw: 3.2
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.5, -15: 5.8, -8: 5.6, 8: 9.3}, draw_kw: {-29: 2.6, -15: 2.95, -8: 2.2, 8: 2.5}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
home_model:
  heat_capacity_kwh_per_c: 0.86
  mass: {kwh_per_c: {uniform: [3, 9]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  window_m2: {uniform: [2, 6]}
  away: {pct_of_homes: 2, setpoint_c: 7}
devices: {temperature_step_c: 0.56}
timeline:
- {at: d1 09:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 10:00, duration_min: 90, ask_kw_per_home: 1.1}
