# Homes whose devices understate their draw recovered a little late

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, after baselines were made to follow walls
- **How it showed:** `low-watts` took 375 minutes where 360 are allowed, and 387 and 417 on seeds 1 and 2.
- **Cause:** The watts were learned rightly. Its transformers pass their limits with no event, so homes were let go, with a wide margin for those that could no longer be steered. A tenth of the feeder's ceiling went unused until the last hour.
- **Fix:** Homes can be held again, so that margin is narrower ([the journal](../holding-homes-again.md)). The three seeds take 334 to 352 minutes.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/low-watts` in internal/verify/sim/virtual
