# Heat pumps that read in whole degrees are called over three hours ahead, in level weather, and so preheat.
run: {start: d1 12:00, end: d1 19:20}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
home_mixes_pct: {street: {heat_pump: 100}}
devices: {temperature_step_c: 1}
timeline:
- {at: d1 13:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
