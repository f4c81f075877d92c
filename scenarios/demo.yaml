# What `rebound demo` runs: the textbook street, with the owner killed as the cut ends.
name: demo
seed: 5
run: {start: d1 17:45, end: d1 20:30, clock_speedup_x: 120, servers: 3}
grid:
  feeders:
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 15, kva: 50, homes_each: 20}]}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.095, sigma: 0.2}
  base_load_kw: {lognormal_median: 0.55, sigma: 0.4}
timeline:
- {at: d1 17:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 18:00, duration_min: 90, ask_kw_per_home: 0.7}
- {at: d1 19:29, do: kill_servers, which: {pick: busiest}, restart_after_s: 300}
