# A battery got back a limit that its owner had lifted

- **Status:** fixed
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** A limit that was lifted in a cut was written back after it, with no timer.
- **Cause:** The owner's limits were read only before the cut.
- **Fix:** The driver notes a limit that it sees taken off. A hub that restarts before the end forgets that.
- **Test:** `TestALimitThatTheOwnerLiftsInACutStaysLifted` in internal/hub/sunspec
