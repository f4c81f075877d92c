# After a salvage, a reservation blocked its feeder for good

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Every call was refused.
- **Cause:** The control group lacked the event, so it never sent a verdict.
- **Fix:** The control group overrules each shard: see [going back](../going-back-in-history.md).
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
