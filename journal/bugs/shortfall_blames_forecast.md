# A shortfall from opt-outs was blamed on the forecast
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Half the homes opted out from the end of the cut.
- **Cause:** Resources tested opt-outs against the cut, and the planner against preheating and recovery too.
- **Fix:** Both use `commitment.Held`.
- **Test:** `TestAnOptOutOfTheRecoveryIsNamedAsTheCause` in internal/state/control/promise_test.go
