# A counter that jumps holds a car

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 4,000 kWh were reported for 0.1, and the car was paused.
- **Cause:** Any rise of the register was believed.
- **Fix:** A rise that the rating could not give is replaced by the estimate.
- **Test:** `TestACounterThatJumpsOrGoesMissing` in internal/hub/steward
