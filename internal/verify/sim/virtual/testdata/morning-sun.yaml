# Batteries that charge from their own panels are cut before sunrise.
run: {start: d2 04:00, end: d2 16:10}
weather:
  outdoor_c_by_zone: {default: [{at: d2 07:00, c: -14}, {at: d2 15:00, c: -10}]}
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: ash, home_mix: sunny, transformers: [{count: 20, kva: 19, homes_each: 5}]}]
links: {report_interval_s: 30}
home_mixes_pct:
  sunny: {solar: 70, heat_pump: 30}
home_types:
  solar: {heat_pump_kw: 3.0, compressor_min_off_s: 300, compressor_min_on_s: 300, solar_kw: {uniform: [4, 10]},
    battery_kwh: 12, battery_kw: 5, battery_start_pct: 50, battery_reserve_pct: 25, battery_habit: evening}
timeline:
- {at: d2 05:00, do: call_event, event: E1, start: d2 06:00, duration_min: 60, ask_kw_per_home: 1}
