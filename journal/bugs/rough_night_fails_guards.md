# rough-night failed its guards on some seeds

- **Status:** fixed for `recovery`. Only the four seeds that last failed were run again. Seed 122 then failed `reported` in one run of two, at 0.109 kW a home, which belongs to [report_off_on_some_seeds](report_off_on_some_seeds.md).
- **Found by:** the review of 83ba994
- **How it showed:** Five seeds of 24 failed `recovery`, at up to 590 minutes, and one `added_overload` too. After the first fixes, seeds 9, 13, 21 and 122 still took 366 to 399 minutes.
- **Cause:** The ledger's debt left out a thermostat's swing. A restart slot that could not move kept every new turn out of its way for the whole night.
  And each shard move or failover lost the minutes of no-event load since the last save. A quarter hour with fewer than ten counted as unknown, so the evening's peak was forgotten, and homes recovered under a ceiling up to a tenth too low.
- **Fix:** The swing is charged, and room is kept for a slot only while the waves make progress. Minutes that nobody watched are filled in from the models. Those four seeds take 217 to 271 minutes.
- **Test:** `TestAPeakThatPassedUnwatchedStillCounts` in internal/decide/forecast, and `TestRoughNightKeepsThePromises` in internal/verify/sim/virtual
