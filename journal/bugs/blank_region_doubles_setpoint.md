# A transformer with no region took its feeder out of the region's count
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** An OpenADR setpoint of 20 kW called 40.
- **Cause:** The summary gave a feeder its last transformer's region, while calls went by any.
- **Fix:** A transformer with no region is in its feeder's, in the summary and in a scope alike.
- **Test:** `TestAFeederIsInOneRegion` in internal/state/control/misread_test.go
