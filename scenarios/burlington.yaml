# The evening of 6 January 2018 in Burlington, Vermont (-20 °C, and -28 °C by morning), with the
# IEEE European Low Voltage Test Feeder's one-minute household loads. Neither file is in this
# repository; docs/simulator.md says where they come from.
name: burlington
seed: 111
weather:
  outdoor_c_by_zone:
    default: {csv: ../data/weather/burlington_vt_2018_hourly.csv, from: 2018-01-06}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
home_model:
  base_load_csv: ../data/loads/ieee_european_lv_1min.csv
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
