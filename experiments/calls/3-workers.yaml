# A call to 3 workers. With fewer workers than servers, the servers would keep shards too.
run: {end: 'd1 16:45:45', servers: 3, workers: 3}
timeline:
- {at: d1 16:45:30, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
