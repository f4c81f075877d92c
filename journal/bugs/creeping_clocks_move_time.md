# Wall clocks that crept took the cluster's time with them

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two clocks that gained 1.5 s at a time put the cluster 36 s ahead in a minute.
- **Cause:** Each vote could trim by 2 s, and nothing bounded the sum.
- **Fix:** The signed sum of trims is held to 2 s beyond a drift of 500 parts in a million.
- **Test:** `TestClocksThatCreepMoveNoTime` and `TestTheTimeFollowsATimersDrift` in internal/cluster/timekeeper
