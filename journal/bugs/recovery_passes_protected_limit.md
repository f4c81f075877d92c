# A recovery passed a protected limit

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After an emergency cut, transformers reached 74 kW on 48, with their batteries idle.
- **Cause:** Recovery gave the limit up wherever the mean load did not fit, and used no batteries.
- **Fix:** Protection takes such a recovery over as the cut ends.
- **Test:** `TestRecoveryKeepsALimitThatOnlyBatteriesCan` in internal/decide/owner
