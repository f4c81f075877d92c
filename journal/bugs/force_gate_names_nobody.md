# force-gate named nobody when asked of a server that had never stopped

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It said only that the gate was open.
- **Cause:** Each server knew only whom it waited for itself.
- **Fix:** Beacons say whom a gate waits for, and a server that is open passes that on. One that has fallen silent since it spoke is named too.
- **Test:** `TestAServerThatNeverStoppedNamesThoseThatTheOthersWaitFor` in internal/verify/sim/cluster
