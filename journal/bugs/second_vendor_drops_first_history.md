# One vendor's device history dropped another's
- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** Of two imports for different devices behind the same transformers, the one that began first and ended last was dropped, yet counted as used.
- **Cause:** Device history was remembered by transformer, and only meter readings were counted as left out.
- **Fix:** It is remembered by device, power and temperature apart, and counted. The cost, not measured, is an entry in the owner's memory for each series, swept after 15 to 30 minutes.
- **Test:** `TestALateHistoryLosesOnlyTheValuesThatALaterOneGave` in internal/cluster/host/latehistory_test.go
