# Recovery from cancels in a freeze went by the highest ceiling
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** Two events with ceilings of 100% and 300% were cancelled in mid-cut. Homes that had drawn 39 kW drew 51.
- **Cause:** The reconciler took the highest ceiling of the events on a feeder, where the planner takes the lowest.
- **Fix:** It takes the lowest of those whose cuts have ended. One under 100% still counts as 100% there, since it would make a second cut of a cancelled one.
- **Test:** `TestCancelsInAFreezeKeepUnderTheLowestOfTheirCeilings` in internal/decide/owner
