# Releases after a restore were checked with no forecast

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 84 kW on a limit of 64.7.
- **Cause:** The ledger had none, so other load counted as zero.
- **Fix:** The owner puts the present forecast in each release. Neighbours with unknown plans first counted as they drew at that moment, and their later turns still reached 69 kW in 3 runs of 8. They now count at least as they normally draw, and one turn more. On a tight street about half as many releases then need no force.
- **Test:** `TestReleasesBesideLostPlansAreCheckedAgainstAForecast` and `TestReleasesLeaveRoomForTheLaterTurnsOfLostPlans` in internal/decide/owner
