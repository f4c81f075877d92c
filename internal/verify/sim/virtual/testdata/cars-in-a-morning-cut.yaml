# Cars that protection has put off are due 45 minutes after a cut. Links are lost in the cut, and the power fails just before they leave.
name: cars-in-a-morning-cut
seed: 1
run: {start: d1 21:00, end: d2 07:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 21:00, c: -20}, {at: d2 07:00, c: -23}]}}
grid: {limit_x_nameplate: 1.3, feeders: [{name: ash, home_mix: typical, transformers: [{count: 10, kva: 45, homes_each: 9}]}]}
home_model:
  managed_ev: {pct_of_homes: 70, kw: 7.2, plugs_in_between: [d1 21:15, d2 02:00], kwh: {uniform: [6, 25]}, full_by: d2 06:45}
timeline:
- {at: d1 21:05, do: protect}
- {at: d1 21:10, do: call_event, event: E1, start: d2 03:00, duration_min: 180, ask_kw_per_home: 0.8}
- {at: d2 05:30, do: cut_links, scope: all, pct_of_devices: 100, for_min: 90}
- {at: d2 06:31, do: grid_outage, scope: all, for_min: 20}
