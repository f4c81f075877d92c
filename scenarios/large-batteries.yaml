# Batteries that may export, and hold more than the feeder can put back in a night.
name: large-batteries
seed: 3
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: new_build, transformers: [{count: 60, kva: 50, homes_each: 20}]}
home_types:
  heat_pump_battery: {battery_may_export: true, battery_kwh: 13.5}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 3}
