# A timed limit that has run out starts again after a cut

- **Status:** open
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** A forced charge of 60 seconds ran again at 5 kW, 115 seconds after it was given.
- **Cause:** The owner's limits were given back however long ago their timer would have ended.
- **Fix:** In part. The driver ends a forced charge or discharge once its timer has run its length since the hub took over, or since the owner last wrote. A mere limit is kept, since [its renewal may not show](renewed_battery_limit_dropped_in_cut.md). SunSpec does not show the time that is left. So a limit that may not have ended still gets its whole timer back, and a restarted hub counts afresh. Writing a shorter timer would change that setting for the owner's later orders.
- **Test:** `TestAnOwnersTimerRunsOnInACut` in internal/hub/sunspec. Its timer of 900 seconds shows what is left
