# Plans that came back after a restore all showed as at risk

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Every transformer raised the alarm, at 55 kW of 98.
- **Cause:** The ledger had no forecast.
- **Fix:** The owner commits one for any ledger that has plans and none.
- **Test:** `TestPlansThatComeBackAfterARestoreAreAtRiskOnlyIfTheyDoNotFit` in internal/decide/owner
