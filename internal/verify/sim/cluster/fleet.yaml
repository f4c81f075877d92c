# The small fleet of the cluster simulation. Each run gives it its own seed, events and server faults.
name: cluster
run: {start: d1 17:40, end: d1 20:40}
grid:
  limit_x_nameplate: 1.2
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 15, homes_each: 5}]}
  - {name: elm, weather_zone: default, home_mix: typical, cellular_pct: 60, transformers: [{count: 1, kva: 15, homes_each: 4}]}
timeline:
- {at: d1 17:50, do: cut_links, scope: all, pct_of_devices: 25, for_min: 25}
- {at: d1 18:10, do: override_wave, scope: all, pct_of_homes: 20, within_min: 20}
- {at: d1 18:15, do: lose_device_acks, scope: all, pct_of_devices: 30, for_min: 40}
- {at: d1 18:25, do: cut_links, scope: all, pct_of_devices: 30, for_min: 50}
- {at: d1 18:50, do: reboot_devices, scope: all, pct_of_devices: 20, down_s: 60, clock: lost}
- {at: d1 19:00, do: redeliver_old_plans, scope: all, pct_of_devices: 100}
- {at: d1 19:30, do: redeliver_old_plans, scope: all, pct_of_devices: 100}
