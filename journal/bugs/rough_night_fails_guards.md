# rough-night fails its guards on some seeds

- **Status:** open in part. Seed 13 passes, and so do 4, 9 and 21 in most builds, but seed 1 has failed `recovery` in some.
- **Found by:** the review of 83ba994
- **How it showed:** Five seeds of 24 failed `recovery`, and one `added_overload` too.
- **Cause:** The ledger's debt left out a thermostat's swing. And a restart slot that could not move kept every new turn out of its way for the whole night, so homes that then lost their links had almost none.
- **Fix:** The swing is charged, and room is kept for a slot only while the waves make progress.
- **Test:** `TestRoughNightKeepsThePromises` in internal/verify/sim/virtual
