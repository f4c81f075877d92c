# A renewal undid a step in rotating the authority

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** `rotate-certificates` ran in the second after a step. One server kept its former authorities, and the next step was refused.
- **Cause:** A renewal read `ca.pem` and wrote it back under a lock that the step did not take.
- **Fix:** A server follows a step wholly under that lock. The authorities in memory are likewise replaced under the lock of those who refresh them.
- **Test:** `TestRenewalsUndoNoStepOfARotation` in internal/server
