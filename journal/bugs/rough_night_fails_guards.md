# rough-night fails its guards on some seeds

- **Status:** open in part. Of seeds 1 to 24, the five that failed now pass, and seed 2 fails `recovery`, at 368 minutes against 360. Fresh seeds were not run.
- **Found by:** the review of 83ba994
- **How it showed:** Five seeds of 24 failed `recovery`, at up to 590 minutes, and one `added_overload` too.
- **Cause:** The ledger's debt left out a thermostat's swing. And a restart slot that could not move kept every new turn out of its way for the whole night, so homes that then lost their links had almost none.
- **Fix:** The swing is charged, and room is kept for a slot only while the waves make progress. Which seeds are near the mark changes with any change to the planner.
- **Test:** `TestRoughNightKeepsThePromises` in internal/verify/sim/virtual, which now fails on a failed guard
