# Similar light houses on a level load are asked for all that they have. Nothing fails.
run: {start: d1 14:00, end: d1 23:30}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -8}]}}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: elm, home_mix: heat_pumps, transformers: [{count: 20, kva: 50, homes_each: 20}]}
links: {report_interval_s: 30}
home_model: {base_load_x_by_hour: {0: 1, 24: 1}, heat_capacity_kwh_per_c: {uniform: [4, 6]}, heat_loss_kw_per_c: {uniform: [0.1, 0.13]}}
residents: {override_pct_per_event_hour: 0}
timeline:
- {at: d1 14:50, do: call_event, event: E1, start: d1 15:00, duration_min: 120, ask_kw_per_home: 1.5}
