# Homes whose devices understate their draw recover a little late

- **Status:** open
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, after baselines were made to follow walls
- **How it showed:** `low-watts` takes 375 minutes where 360 are allowed, and 387 on seed 1. Its own seed passed just before that change.
- **Cause:** The cut gives 0.80 kW a home and promises 0.61, so homes owe more than the promise needs. Why it is cut so deep was not found.
- **Fix:** None. Four ways of correcting the weather in the event, one of them not at all, gave 359 to 375 minutes.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/low-watts` in internal/verify/sim/virtual, as a known failure
