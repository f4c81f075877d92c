# The west has an event at once, with overrides. The east is left for tests to call events on.
name: town
run: {start: d1 16:40, end: d2 16:40, clock_speedup_x: 40, servers: 3}
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, region: west, weather_zone: default, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
  - {name: quarry, region: east, weather_zone: default, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
timeline:
- {at: d1 16:40:30, do: call_event, event: Evening peak, operator: day-shift, scope: west, start: d1 16:44, duration_min: 120, ask_kw_per_home: 0.6}
- {at: d1 16:45, do: override_wave, scope: west, pct_of_homes: 40, within_min: 1}
