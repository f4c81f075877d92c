# Headroom falls after it was granted: a derating, a wave of overrides, a storm warning and a power cut.
name: falling-headroom
seed: 110
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 10, kva: 25, homes_each: 10}]}
  - {name: ash, weather_zone: default, home_mix: new_build, transformers: [{count: 20, kva: 50, homes_each: 20}]}
device_clocks:
  outliers: {pct_of_devices: 2, offset_s: {uniform: [-600, 600]}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 17:40, do: derate_transformers, scope: oak, most_loaded: 10, limit_pct_of_before: 85}
- {at: d1 17:50, do: battery_storm_reserve, scope: all, pct_of_homes: 30, new_reserve_pct: 60}
- {at: d1 18:00, do: unenroll_homes, scope: oak, homes: 20}
- {at: d1 18:15, do: override_wave, scope: oak, pct_of_homes: 10, within_min: 15}
- {at: d1 19:10, do: grid_outage, scope: ash, for_min: 20, links_return_after_s: {uniform: [60, 600]}}
