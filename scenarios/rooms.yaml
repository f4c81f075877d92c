# Baseboard homes with a thermostat in each of four rooms, some with a battery, among heat pumps.
name: rooms
seed: 31
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, weather_zone: default, home_mix: flats, transformers: [{count: 100, kva: 75, homes_each: 20}]}
home_mixes_pct:
  flats: {rooms: 55, rooms_battery: 15, heat_pump: 30}
home_types:
  rooms: {resistance_heat_kw: 6.0, heat_loss_x: 0.7, rooms: 4}
  rooms_battery: {resistance_heat_kw: 6.0, heat_loss_x: 0.7, rooms: 4, battery_kwh: 10, battery_kw: 5}
timeline:
- {at: d1 17:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 18:00, duration_min: 120, ask_kw_per_home: 1.5}
