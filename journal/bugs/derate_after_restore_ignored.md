# A derating after a restore took back no turn

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 70 kW on a limit of 54.
- **Cause:** Only a booking set the limit that a derating was compared with.
- **Fix:** A change of limit keeps the old one for that.
- **Test:** `TestPlansThatComeBackAfterARestoreAreAtRiskOnlyIfTheyDoNotFit` in internal/decide/owner
