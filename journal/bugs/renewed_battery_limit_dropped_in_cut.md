# A battery's limit that is renewed in a cut is dropped

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** A controller renewed a bar of 60 seconds every 20. After a cut of 100 seconds the bar was gone.
- **Cause:** The hub ended a limit when its timer would have. This renewal changed no register, so it could not be seen.
- **Fix:** The hub ends only a forced charge or discharge. So a timed bar that is not renewed [starts again after a cut](timed_battery_limit_starts_again.md), which is the smaller harm.
- **Test:** `TestAnOwnersBarOutlastsItsTimerInACut` in internal/hub/sunspec
