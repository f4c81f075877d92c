# One feeder of all-electric, with its links and servers lost near the end of the cut.
extends: all-electric.yaml
name: tanks-and-cars
grid:
  feeders:
  - {name: valley, region: east, weather_zone: default, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 19:20, do: cut_links, scope: all, pct_of_devices: 30, for_min: 70, return_within_s: 30}
- {at: d1 19:58, do: kill_servers, which: all, restart_after_s: 300}
