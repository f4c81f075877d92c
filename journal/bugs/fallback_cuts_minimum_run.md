# The fallback cut a compressor's run short
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A run that began 30 s before the end of a turn lasted 31 s.
- **Cause:** With no clock every run was taken to fit.
- **Fix:** The run is checked against the fallback's own cycle.
- **Test:** `TestNoRunBeginsThatAFallbackOrAnOverridesEndWouldCutShort` in device/care_test.go
