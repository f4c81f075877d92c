# A feeder lost its region with the transformer that named it

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** After that transformer moved to another feeder, a call on the region left out the rest of its old feeder.
- **Cause:** A transformer with no region of its own has its feeder's only as long as a neighbour names one.
- **Fix:** The review of such an import gives the region to one that stays, and lists that as a change.
- **Test:** `TestAFeederKeepsItsRegionWhicheverTransformerNamedIt` in internal/state/control/misread_test.go
