# rough-night fails its guards on some seeds

- **Status:** open in part. Of seeds 1 to 24, three fail `recovery`: 9, 13 and 21, at 366, 373 and 394 minutes against 360. Of seeds 101 to 124, only 122 does, at 399. No other guard fails. Before the latest changes to the planner, 9 took 384 minutes, and 13 and 21 passed.
- **Found by:** the review of 83ba994
- **How it showed:** Five seeds of 24 failed `recovery`, at up to 590 minutes, and one `added_overload` too.
- **Cause:** The ledger's debt left out a thermostat's swing. And a restart slot that could not move kept every new turn out of its way for the whole night, so homes that then lost their links had almost none.
  What is left was not traced. It is always the second event, whose six hours count from its cancel while the first cuts on for 100 minutes, and those four seeds are among its deepest cuts.
- **Fix:** The swing is charged, and room is kept for a slot only while the waves make progress. Which seeds are near the mark changes with any change to the planner.
- **Test:** `TestRoughNightKeepsThePromises` in internal/verify/sim/virtual, which now fails on a failed guard
