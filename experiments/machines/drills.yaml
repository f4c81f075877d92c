# The timed requests of six-million, one on top of another. Kill a worker at 16:44:02, and cut a site off from 16:47:40 for 100 s.
extends: six-million.yaml
name: six-million-drills
seed: 92001
run: {start: d1 16:38, end: d1 16:56, clock_speedup_x: 1}
timeline:
- {at: d1 16:39, do: protect, operator: day-shift, scope: all}
- {at: d1 16:41, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:53, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:41:05, do: shed_transformer, event: S1, operator: night-shift, scope: t30, duration_min: 10}
- {at: d1 16:41:15, do: shed_transformer, event: S2, operator: night-shift, scope: t70, duration_min: 10}
- {at: d1 16:43, do: cancel_event, event: E1, operator: day-shift}
- {at: d1 16:44, do: call_event, event: E2, operator: day-shift, scope: all, start: d1 16:51, duration_min: 15, ask_kw_per_home: 1.8}
- {at: d1 16:54, do: retarget_event, event: E2, operator: day-shift, ask_kw_per_home: 2.2}
