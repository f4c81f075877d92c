# Three peaks in a row, each booked the day before.
name: day-ahead-refused
seed: 1
run: {start: d1 10:00, end: d3 12:00}
weather:
  outdoor_c_by_zone:
    default: {csv: ../data/weather/burlington_vt_2018_hourly.csv, from: '2018-01-02'}
grid:
  feeders:
  - {name: f, home_mix: typical, transformers: [{count: 30, kva: 37.5, homes_each: 3}]}
timeline:
- {at: d1 13:00, do: call_event, event: A, start: d2 06:00, duration_min: 180, ask_kw_per_home: 1}
- {at: d1 16:05, do: call_event, event: B, start: d2 16:00, duration_min: 240, ask_kw_per_home: 1}
- {at: d2 12:00, do: call_event, event: C, start: d3 06:00, duration_min: 180, ask_kw_per_home: 1}
