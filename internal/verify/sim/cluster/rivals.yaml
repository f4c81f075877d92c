# The fleet for seeds in which events compete for the same homes. Its transformers have room, so that the homes are the only limit.
name: rivals
run: {start: d1 17:00, end: d1 19:30}
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 2, kva: 150, homes_each: 10}]}
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 2, kva: 150, homes_each: 10}]}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: 0}]}
links: {report_interval_s: 30}
timeline:
- {at: d1 17:45, do: override_wave, scope: all, pct_of_homes: 50, within_min: 5}
- {at: d1 17:25, do: cut_links, scope: all, pct_of_devices: 25, for_min: 30}
- {at: d1 18:15, do: grid_outage, scope: elm, for_min: 20, links_return_after_s: 120}
