# Protection's turns were paid as an event's

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An event on a feeder that was held under a limit lowered its load by about 25 kWh, and was settled as 118.
- **Cause:** Promises and baselines counted from the load with no plan at all.
- **Fix:** What the limit would have taken anyway is left out of baselines, and the planner cuts a whole feeder on top of it. Promises do not yet allow for single protected transformers whose mean load is over their limits.
- **Test:** `TestProtectionsShareIsWhatItsLimitTakesIfItKeepsThat` in internal/decide/forecast, and `TestWhatProtectionWouldHaveWithheldIsNotTheEvents` in internal/decide/settle
