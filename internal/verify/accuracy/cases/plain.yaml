# 1,200 typical homes: about the smallest feeder that the guards judge.
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1}
