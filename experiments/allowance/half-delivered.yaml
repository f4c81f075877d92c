# Half of the links fail just before the call, too late to be noticed, and the rest just after it.
name: half-delivered
seed: 11
grid:
  feeders:
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 100, kva: 50, homes_each: 20}]}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.095, sigma: 0.2}
  base_load_kw: {lognormal_median: 0.55, sigma: 0.4}
timeline:
- {at: d1 17:49:55, do: cut_links, scope: all, pct_of_devices: 50, for_min: 720}
- {at: d1 17:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 18:00, duration_min: 120, ask_kw_per_home: 1.5, rebound_ceiling_pct: 200}
- {at: d1 17:50:20, do: cut_links, scope: all, pct_of_devices: 100, for_min: 720}
