# Behind hubs, a rough night's report misses its guard

- **Status:** fixed
- **Found by:** running `rough-night` with `pct_behind_hubs: 100`
- **How it showed:** A quarter hour of the report was out by 0.076 to 0.090 kW a home, against 0.07. With 1,035 homes, seeds 1 to 3 and 7001 to 7004 gave 0.052 to 0.118, and five of the seven were over 0.07. On the first three, the whole cut was reported about 0.03 too low.
- **Cause:** A hub's restart was taken for its thermostat's, which in fact runs on. The baseline then had a dip of 0.05 kW a home that never came.
- **Fix:** It counts as an outage only if the neighbours lost power too. A new owner judges that again once it has heard them. Seed 7001 went from 0.113 to between 0.073 and 0.078, and so still misses its guard on some builds. The rest is [chance](small_events_miss_in_one_quarter_hour.md): seeds 9401 to 9406 all pass, with a bias of +0.002, and 94% of quarter hours inside the band.
- **Test:** `TestHubsThatRebootDoNotUpsetTheReportOfARoughNight` in internal/verify/sim/virtual
