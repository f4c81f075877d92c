# A restore in mid-cut, from a backup before it, paid nothing for the cut

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Every row was final at zero.
- **Cause:** A suspension moved the end of the cut to its start, though the start had passed.
- **Fix:** It ends the cut at the time of the restore, as a cancel would. An event that is over by then is left as it is.
- **Test:** `TestASuspendedEventKeepsTheMinutesThatHavePassed` in internal/state/control
