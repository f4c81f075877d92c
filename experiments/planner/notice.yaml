# Three hours' notice. Move the call to 16:50 to see the same event with no time to preheat.
name: notice
run: {start: d1 13:00}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 100, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 14:00, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 240, ask_kw_per_home: 1.5}
