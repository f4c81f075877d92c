# The first cut's export named the holdout of the third

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Three calls, seven hours apart, shared a holdout. A viewer got its names 6.7 hours before the third cut.
- **Cause:** Only events that touched each other were secret together.
- **Fix:** A whole chain is, unless its events share no feeder. The refusal names the last cut and its end.
- **Cost:** A chain's exports and statements wait for its last cut.
- **Test:** `TestAHoldoutIsSecretWhileAChainOfCallsMayKeepIt` and `TestAHoldoutIsNoSecretForTheSakeOfOtherFeeders` in internal/state/control
