# Light houses are cut in the evening and again before dawn.
run: {start: d1 14:00, end: d2 03:30}
weather: {outdoor_c_by_zone: {default: [{at: d1 15:00, c: -7}, {at: d1 19:00, c: -10}, {at: d2 07:00, c: -12}]}}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: ash, home_mix: mixed, transformers: [{count: 10, kva: 48, homes_each: 14}]}]
links: {report_interval_s: 30}
home_mixes_pct:
  mixed: {by_room: 40, inverter: 20, gas_thermostat: 40}
home_types:
  by_room: {resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3}
  inverter:
    heat_pump_kw: 3.2
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
home_model:
  heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}
  mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
timeline:
- {at: d1 15:00, do: call_event, event: E1, start: d1 16:00, duration_min: 240, ask_kw_per_home: 1}
- {at: d1 15:02, do: call_event, event: E2, start: d2 03:00, duration_min: 240, ask_kw_per_home: 0.8}
