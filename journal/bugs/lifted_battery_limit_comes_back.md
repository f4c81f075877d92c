# A limit that is lifted by its switch alone comes back

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** An owner lifted a bar on discharge in a cut, by writing only `StorCtl_Mod`. After the cut it was back.
- **Cause:** Limits that ended with their rates unchanged were always taken for the timer's end.
- **Fix:** They are only if the timer can have run out. An inverter that ends limits before its timer does would now lose its owner's.
- **Test:** `TestLimitsThatEndBeforeTheirTimerWereLifted` in internal/hub/sunspec
