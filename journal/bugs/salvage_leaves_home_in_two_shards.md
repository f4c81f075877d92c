# After a salvage, a home was in two shards

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was counted twice, and a repeated move revived a revoked password.
- **Cause:** Nothing told a shard of a home that it should not have.
- **Fix:** The control group overrules each shard: see [going back](../going-back-in-history.md).
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
