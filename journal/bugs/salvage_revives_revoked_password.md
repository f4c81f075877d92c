# After a salvage, a revoked password worked again

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The record showed the revocation, so nobody repeated it.
- **Cause:** Only shards kept serials, and the control group had crossed the action off.
- **Fix:** The control group learns each password's number from the shard's receipt, and sends it with the home from then on.
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
