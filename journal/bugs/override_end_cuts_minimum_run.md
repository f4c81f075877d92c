# The end of an override cut a compressor's run short
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A run that began just before a newer plan took over lasted 35 s.
- **Cause:** Runs were checked only in normal mode.
- **Fix:** Under an override they are checked against the caps from its end on. That alone left a house waiting in the last minutes of its override, which the simulator caught, so a run now starts at the last moment that it fits, unless the house is fully warm.
- **Test:** `TestNoRunBeginsThatAFallbackOrAnOverridesEndWouldCutShort` in device/care_test.go
