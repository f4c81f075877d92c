# A slow import brought back a replaced battery
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The nightly file was accepted after a replacement had overtaken it.
- **Cause:** The device that was replaced was not marked as listed.
- **Fix:** It is.
- **Test:** `TestALateImportBringsBackNoReplacedDevice` in internal/state/control/misread_test.go
