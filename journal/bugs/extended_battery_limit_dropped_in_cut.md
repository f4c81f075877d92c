# A battery's limit that is extended in a cut is dropped

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** An owner made a bar of 60 seconds last an hour. Within 100 seconds the battery supplied 1.5 kW.
- **Cause:** A new timer counted only if a rate or switch changed with it.
- **Fix:** A timer that changes while limits are in force is the owner's.
- **Test:** `TestAnOwnersBarOutlastsItsTimerInACut` in internal/hub/sunspec
