# A forced gate could leave two histories in one cluster

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The missing server returned, and answered with the changes that had been given up.
- **Cause:** A group that already had a floor from that server's word did not leap, and nothing was compared without a leap.
- **Fix:** A forcing leaps whenever it gives up a floor, and histories are compared at every term.
- **Test:** `TestForks` in internal/verify/sim/cluster; `TestAForcingThatGivesUpAFloorLeaps` there too
