# An amendment drops a feeder that has changed region

- **Status:** fixed
- **Found by:** reading the code
- **How it showed:** An event was called on a region, and an import moved one of its feeders to another. The amended event lacked that feeder, or was refused if the region's name had gone.
- **Cause:** The call's names were mended only if some transformer had changed feeder.
- **Fix:** From level 7 they always are. That also holds for confirming an event after a restore.
- **Test:** `TestAnAmendmentKeepsAFeederThatChangedRegion` in internal/state/control
