# A call to 5 workers, whose 128 shards every server applies, as with six million devices.
run: {end: 'd1 16:45:45', servers: 5, workers: 5}
timeline:
- {at: d1 16:45:25, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
