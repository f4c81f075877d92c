# A shape's step hid first minutes that were promised nothing

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A step showed 7.5 kW admitted, though 12 of its minutes were promised 0.
- **Cause:** Its figure skipped all leading zeros, and not only those that plans cannot reach.
- **Fix:** Only those are skipped. What is promised is unchanged.
- **Test:** `TestAStepShowsNoMoreThanItsWorstMinuteThatPlansCanReach` in internal/state/control
