# What an estimate assumes where a utility's files are silent, on top of scenarios/defaults.yaml.
# Each run replaces the feeders and the weather, and gives the steps its own times and ask.
name: estimate
grid:
  meters: {house_meters: {interval_s: 3600, lag_s: 86400}}
  feeders: [{name: none, home_mix: typical, transformers: [{count: 1, kva: 1, homes_each: 1}]}]
weather:
  # A clear winter day. It warms only the homes whose history shows that it does.
  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.41, 14.5: 0.3, 17: 0, 24: 0}
home_types:
  # RESNET Addendum 82's means. A unit of another rating has them in proportion.
  variable_speed:
    heat_pump_kw: 3.2
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.5, -15: 5.8, -8: 5.6, 8: 9.3}, draw_kw: {-29: 2.6, -15: 2.95, -8: 2.2, 8: 2.5}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
home_model:
  # Only a house that cools quickly has these walls. One that cools slowly has the default heat capacity.
  mass: {kwh_per_c: {uniform: [3, 9]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  appliance_bursts: {minutes: 20, sigma: 0.6}
  # Only a home whose history shows a setback has one, of its own depth.
  night_setback: {pct_of_homes: 100, c: 2, from: d1 22:30, until: d2 06:00}
  # A home has each of these only if its equipment says so, and then with its own nameplate.
  water_heater:
    pct_of_homes: 100
    kw: 4.5
    store_kwh: 12
    loss_kw: 0.07
    calls_at_kwh_down: 0.8
    draw_x: {lognormal_median: 0.92, sigma: 0.4}
    draw_kw_by_hour: {0: 0.09, 3: 0.08, 4: 0.17, 5: 0.45, 6: 0.58, 9: 0.6, 12: 0.41, 15: 0.39, 17: 0.55, 19: 0.61, 21: 0.62, 22: 0.39, 24: 0.09}
    shower_kwh: 2.2
    pct_in_showers: 65
  managed_ev: {pct_of_homes: 100, kw: 7.2, pct_of_nights: 70, plugs_in_between: [d1 15:00, d1 21:00], kwh: {uniform: [6, 30]}, full_by: d2 06:00}
timeline:
- {at: d1 16:00, do: protect}
- {at: d1 16:50, do: call_event, event: peak, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1}
