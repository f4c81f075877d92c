# A restore in mid-cut, from a backup before it, held homes for hours longer

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Every home stayed outstanding, and was freed only by slow turns.
- **Cause:** A suspension moved the end of the cut to its start, though the start had passed.
- **Fix:** It ends the cut at the time of the restore, as a cancel would. An event that is over by then is left as it is.
- **Test:** `TestASuspendedEventKeepsTheMinutesThatHavePassed` in internal/state/control
