# A timed limit that has run out starts again after a cut

- **Status:** open
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** A forced charge of 60 seconds ran again at 5 kW, 115 seconds after it was given.
- **Cause:** The owner's limits were given back however long ago their timer would have ended.
- **Fix:** In part. The driver ends a forced charge or discharge once its timer has run its length since the hub took over, or since the owner last wrote. The hub stores that time, to within a minute, so one that was dead for hours gives back no such order. A mere limit is kept, since [its renewal may not show](renewed_battery_limit_dropped_in_cut.md). SunSpec does not show the time that is left. So a limit that may not have ended still gets its whole timer back. Writing a shorter timer would change that setting for the owner's later orders. A hub that has rebooted with no clock cannot count the time that it was off, and none is counted for Fronius, whose timer any message restarts.
- **Test:** `TestTheAgeOfABatterysOwnLimitsOutlastsACrash` in internal/hub/steward, and `TestARestartedHubGivesBackNoOrderThatHasRunOut` and `TestAnOwnersTimerRunsOnInACut` in internal/hub/sunspec. The last one's timer of 900 seconds shows what is left
