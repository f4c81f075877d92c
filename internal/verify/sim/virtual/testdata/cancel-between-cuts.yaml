# The same houses give a cut at noon. The evening's is cancelled in its preheating, and tomorrow's stays booked. Nothing fails.
extends: level-load.yaml
run: {start: d1 10:00, end: d2 00:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -10}]}}
grid:
  limit_x_nameplate: 1.6
  feeders:
  - {name: elm, home_mix: heat_pumps, transformers: [{count: 15, kva: 50, homes_each: 20}]}
devices: {pct_on_version_1: 100}
timeline:
- {at: d1 10:50, do: call_event, event: E1, start: d1 11:00, duration_min: 30, ask_kw_per_home: 0.8}
- {at: d1 10:52, do: call_event, event: E2, start: d1 17:30, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 10:54, do: call_event, event: E3, start: d2 12:00, duration_min: 120, ask_kw_per_home: 1.0}
- {at: d1 16:00, do: cancel_event, event: E2}
