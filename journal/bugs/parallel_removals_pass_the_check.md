# Removals sent at once left no running majority

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Servers stayed leaving for good.
- **Cause:** Each was judged as if the others would stay.
- **Fix:** The roster's leader counts on no server that is leaving, or whose removal it has proposed.
- **Test:** `TestRemovalsAtOnceLeaveARunningMajority` in internal/verify/sim/cluster
