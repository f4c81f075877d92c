# Behind hubs, a rough night's report misses its guard

- **Status:** open
- **Found by:** running `rough-night` with `pct_behind_hubs: 100`
- **How it showed:** A quarter hour of the report was out by 0.076 to 0.090 kW a home, against 0.07. With 1,035 homes, seeds 1 to 3 and 7001 to 7004 gave 0.052 to 0.118, and five of the seven were over 0.07. On the first three, the whole cut was reported about 0.03 too low.
- **Cause:** Not traced. It errs the same way [with tanks and cars](rough_night_with_appliances_misreported.md), but nothing yet shows that the fault is the same.
- **Fix:** None yet.
- **Test:** `TestTheReportOfARoughNightBehindHubsIsTrue` in internal/verify/sim/virtual, which is expected to fail
