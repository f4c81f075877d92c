# After a salvage, a moved home had its first password again

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The present one was refused.
- **Cause:** Its new shard lacked the arrival, and enrolled it afresh.
- **Fix:** The control group learns each password's number from the shard's receipt, and sends it with the home from then on.
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
