# The brief's example: twenty 3 kW heat pumps on 50 kVA, and no dispatcher when the event ends.
name: textbook
seed: 11
grid:
  feeders:
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 100, kva: 50, homes_each: 20}]}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.095, sigma: 0.2}
  base_load_kw: {lognormal_median: 0.55, sigma: 0.4}
timeline:
- {at: d1 17:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 18:00, duration_min: 120, ask_kw_per_home: 5}
- {at: d1 19:58, do: kill_servers, which: all, restart_after_s: 300}
