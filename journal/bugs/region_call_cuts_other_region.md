# A call for one region cut another's homes
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** A feeder had transformers in north and south, and a call for north held all 40 homes off.
- **Cause:** Each transformer had its own region, but events cut whole feeders.
- **Fix:** An import that would give a feeder two regions is refused. Where an earlier release stored two, a scope that has only one of them is refused, and names the feeder.
- **Test:** `TestAFeederIsInOneRegion` in internal/state/control/misread_test.go
