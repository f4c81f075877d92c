# 600,000 homes, with one event that is final and one that is cutting. Reports are rare only to make the run quicker.
name: wide
run: {start: d1 16:30, end: d2 20:30, servers: 1}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: valley, region: west, home_mix: typical, split_into_feeders: 130, transformers: [{count: 18000, kva: 50, homes_each: 20}]}
  - {name: uplands, region: east, home_mix: typical, split_into_feeders: 85, transformers: [{count: 12000, kva: 50, homes_each: 20}]}
links: {report_interval_s: 60}
timeline:
- {at: d1 16:50, do: call_event, event: Final, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1}
- {at: d2 17:50, do: call_event, event: Open, start: d2 18:00, duration_min: 180, ask_kw_per_home: 1}
