# Homes that an amendment let go got empty rows in its settlement

- **Status:** fixed
- **Found by:** the seeded test of mixed events, on seeds 701 to 1200
- **How it showed:** In about one seed of 25, a home had a row for an event that did not count it. The three that were traced were for 0 kWh.
- **Cause:** [The fix for silent homes](amendment_unpays_silent_homes.md) passed the old event's part on to any device with no newer plan.
- **Fix:** It passes only if the plan that the device holds has a cap in the new cut.
- **Test:** `TestAHomeThatAnAmendmentLetsGoGetsNoRow` in internal/decide/owner
