# An outage after a corrected time erases pay

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The time was two hours ahead, and was corrected. A cut ran, and all servers were then down for two hours. Its 25 kWh fell to none.
- **Cause:** In the log, that outage looks like the correction of a slow time, so owners went back to the save from the fast one.
- **Fix:** The totals are those that have seen more of cuts, whichever models are taken. Preferring the proven time was rejected: it loses pay in the mirror case, a slow time after an outage. If cuts ran on both times, the shorter one's measurements were still left behind, until [saves were weighed for each event](../pay-across-leaps.md).
- **Test:** `TestNoLeapOfTheTimeLeavesPayBehind` in shard, and `TestCutsOnAWrongTimeAndOnTheRightOneAreBothPaid` in owner
