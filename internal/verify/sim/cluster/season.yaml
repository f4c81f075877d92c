# The fleet for seeds that run a programme: events on both sides of a midnight, and time for them to become final.
name: season
run: {start: d1 22:00, end: d3 06:00}
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 2, kva: 15, homes_each: 3}]}
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 15, homes_each: 3}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -6}]}
links: {report_interval_s: 30}
timeline:
- {at: d1 22:40, do: cut_links, scope: all, pct_of_devices: 20, for_min: 25}
- {at: d1 23:10, do: override_wave, scope: all, pct_of_homes: 20, within_min: 60}
