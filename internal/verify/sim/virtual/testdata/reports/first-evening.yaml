# Batteries that cover their homes from 16:00 are under a plan before they have been seen to.
run: {start: d1 12:00, end: d1 19:20, servers: 1, clock_speedup_x: 120}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}, sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.41, 14.5: 0.3, 17: 0, 24: 0}}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
home_mixes_pct: {street: {evening: 50, heat_pump: 50}}
home_types:
  evening: {heat_pump_kw: 3, compressor_min_off_s: 300, compressor_min_on_s: 300, solar_kw: 6,
    battery_kwh: 13, battery_kw: 5, battery_start_pct: {uniform: [55, 80]}, battery_habit: evening}
timeline:
- {at: d1 13:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
