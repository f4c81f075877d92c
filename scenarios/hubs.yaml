# Every thermostat is behind a hub. Some hubs die before the cut, with their heaters free, and more in it and in recovery.
name: hubs
seed: 49
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}
devices: {pct_behind_hubs: 100}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:55, do: reboot_devices, scope: all, pct_of_devices: 1, down_s: 21600}
- {at: d1 18:00, do: reboot_devices, scope: all, pct_of_devices: 10, down_s: 20}
- {at: d1 18:30, do: reboot_devices, scope: all, pct_of_devices: 5, down_s: 60, clock: lost}
- {at: d1 19:00, do: change_setpoints, scope: all, pct_of_homes: 2, by_c: 1, for_min: 240}
- {at: d1 19:20, do: cut_links, scope: all, pct_of_devices: 30, for_min: 70, return_within_s: 30}
- {at: d1 19:58, do: kill_servers, which: all, restart_after_s: 300}
- {at: d1 20:20, do: reboot_devices, scope: all, pct_of_devices: 5, down_s: 7200}
