# A hub that stalls loses the limit of a Fronius battery's owner

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** The hub was paused for 4.5 seconds in a reading. After the cut the owner's bar was gone.
- **Cause:** The inverter's timer was counted from the end of the reading, so its lapse passed for the owner's doing.
- **Fix:** It is counted from the start.
- **Test:** `TestATimerThatRunsOutInAReadingLiftsNothing` in internal/hub/sunspec
