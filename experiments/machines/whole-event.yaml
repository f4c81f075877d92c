# six-million from its call through half an hour of recovery, in real time. Cut a site off from 16:53 for two minutes.
extends: six-million.yaml
name: six-million-whole-event
seed: 92002
run: {start: d1 16:38, end: d1 17:32, clock_speedup_x: 1}
timeline:
- {at: d1 16:38:30, do: protect, operator: day-shift, scope: all}
- {at: d1 16:40:30, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:46, duration_min: 15, ask_kw_per_home: 1.8}
- {at: d1 16:49, do: retarget_event, event: E1, operator: day-shift, ask_kw_per_home: 2.2}
