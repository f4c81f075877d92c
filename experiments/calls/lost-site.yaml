# For `rebound sim bench --until 'd1 16:46:10'`: the busiest of three sites is lost as a call is made. The last call is as in targets.yaml.
run: {sites: {servers: [2, 2, 1], round_trip_ms: 40}}
timeline:
- {at: d1 16:45:40, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:45:40.3, do: kill_servers, which: {pick: site}, restart_after_s: 15}
- {at: d1 16:53, do: call_event, event: previewed, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 0.3}
