# Two residents in five turn their inverters up before a call.
seed: 8
run: {start: d1 14:00, end: d1 19:20, servers: 1, clock_speedup_x: 120}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
home_mixes_pct: {street: {inverter: 100}}
home_types:
  inverter:
    {heat_pump_kw: 3.8, compressor_min_off_s: 240, compressor_min_on_s: 300,
    speeds: [{heat_kw: {-15: 2.1, 8: 3.0}, draw_kw: {-15: 0.9, 8: 0.7}}, {heat_kw: {-15: 7.2, 8: 11.5}, draw_kw: {-15: 3.5, 8: 3.3}}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 16:15, do: change_setpoints, pct_of_homes: 40, by_c: 2, for_min: 900}
