# Tomorrow's cut is promised, and then one is called for ten minutes from now.
name: tomorrow-first
run: {start: d1 16:00, end: d3 04:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:30, do: call_event, event: E1, start: d2 16:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 16:50, do: call_event, event: E2, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
