# Two feeders, in two shards, that share a limit. They fall silent in turn, so that what each can give keeps changing.
name: budgets
run: {start: d1 17:00, end: d1 20:00}
grid:
  limit_x_nameplate: 2
  feeders:
  - {name: oak, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 25, homes_each: 6}]}
  - {name: elm, weather_zone: default, home_mix: heat_pumps, transformers: [{count: 1, kva: 25, homes_each: 5}]}
timeline:
- {at: d1 17:20, do: cut_links, scope: oak, pct_of_devices: 70, for_min: 25}
- {at: d1 17:55, do: cut_links, scope: elm, pct_of_devices: 100, for_min: 25}
- {at: d1 18:15, do: lose_device_acks, scope: all, pct_of_devices: 30, for_min: 40}
- {at: d1 18:40, do: cut_links, scope: oak, pct_of_devices: 100, for_min: 25}
