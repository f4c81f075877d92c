# After a salvage, a shard ignored a confirmed cancel

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Homes were held until the old end, with nothing outstanding.
- **Cause:** The shard already had the revision that the cancel was given.
- **Fix:** The control group overrules each shard: see [going back](../going-back-in-history.md).
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
