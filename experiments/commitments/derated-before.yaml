# Two thirds of the transformers are derated between a call and its cut.
name: derated-before
run: {start: d1 16:00, end: d2 20:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:30, do: call_event, event: E1, start: d1 19:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 17:00, do: derate_transformers, scope: all, most_loaded: 40, limit_pct_of_before: 60}
