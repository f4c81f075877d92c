# Five servers in three data centres, in real time. The busiest is cut off as one call is made, and lost as another is.
extends: surge.yaml
name: lost-site
seed: 45
run: {start: d1 16:45, end: d1 16:53, sites: {servers: [2, 2, 1], round_trip_ms: 40}}
timeline:
- {at: d1 16:45:40, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d1 16:45:40.3, do: partition_servers, which: {pick: site}, for_s: 100}
- {at: d1 16:47:30, do: cancel_event, event: E1, operator: day-shift}
- {at: d1 16:49:00, do: call_event, event: E2, operator: night-shift, scope: all, start: d1 16:52, duration_min: 120, ask_kw_per_home: 0.8}
- {at: d1 16:49:00.3, do: kill_servers, which: {pick: site}, restart_after_s: 120}
