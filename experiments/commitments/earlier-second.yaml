# A cut at 06:00 is promised, and then one at 02:00 asks for the same heat.
name: earlier-second
run: {start: d1 16:00, end: d2 20:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:30, do: call_event, event: E1, start: d2 06:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:40, do: call_event, event: E2, start: d2 02:00, duration_min: 180, ask_kw_per_home: 1.5}
