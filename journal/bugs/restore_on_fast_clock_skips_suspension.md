# A restore on a clock that was ahead revived a cancelled event

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** The restoring machine was five hours ahead. An event that had been cancelled since the backup was not suspended, and held all 42 homes off.
- **Cause:** An event that was over by that machine's clock was left as it was.
- **Fix:** Every event that had not begun is suspended whole, and the cluster dates its end: see [restore_dated_by_command_loses_cut](restore_dated_by_command_loses_cut.md).
- **Test:** `TestASuspendedEventKeepsTheMinutesThatHavePassed` in internal/state/control
