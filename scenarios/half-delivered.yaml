# Every link is cut for the night when about half of the devices have their plans.
# The dispatcher cannot keep its promise of kW, but must add no overload.
name: half-delivered
seed: 109
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
links:
  one_way_delay_s:
    wifi: {p50: 2, p95: 6, p99: 20, max: 120}
    cellular: {p50: 2, p95: 15, p99: 100, max: 120}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:50:02, do: cut_links, scope: all, pct_of_devices: 100, for_min: 720}
