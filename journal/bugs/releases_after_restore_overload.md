# Releases after a restore were checked with no forecast

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 84 kW on a limit of 64.7.
- **Cause:** The ledger had none, so other load counted as zero.
- **Fix:** The owner puts the present forecast in each release. Neighbours with unknown plans count as they draw now, so their later turns can still pass the limit.
- **Test:** `TestReleasesBesideLostPlansAreCheckedAgainstAForecast` in internal/decide/owner
