# The reconciler gave and took the same turn without end

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 10,000 plans in six seconds.
- **Cause:** Taking turns allowed for running on, and giving them did not.
- **Fix:** Running on is in the ledger's debt, and taking turns never counts less room than giving them. After 40 waves a transformer gets one a minute.
- **Test:** `TestReconcilerComesToRest` in internal/decide/owner
