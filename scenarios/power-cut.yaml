# The power fails for 45 minutes while homes are recovering.
name: power-cut
seed: 510
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 19:30, do: grid_outage, scope: all, for_min: 45, links_return_after_s: 600}
