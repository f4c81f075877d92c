# A new fleet's silent homes lose credit

- **Status:** fixed
- **Found by:** `TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade`, now and then
- **How it showed:** The unconfirmed credit of silent homes fell by up to 1.5% in 7 upgrades of 48. On the same stored data, both releases gave the same figure, and both gave 17% less a few minutes later. From run to run it was 4 to 14 kWh, for a promise of 7.5.
- **Cause:** The upgrade had no part in it. Before any lesson, a zone's typical loss comes from the heaters that are heard and free. With none, it went back to a general guess. The test's devices reported once at each restart, so the guess also varied with which had connected first. And a heater that was called in the minute of its first report had no model yet, so its baseline began at zero.
- **Fix:** The typical loss stays as it was while no heater can be seen. A stay that begins before its heater has a model takes its first baseline from the next minute.
- **Test:** `TestWhatTheFirstReportsShowedOutlastsASilence` in forecast, and `TestAHomeThatFallsSilentBeforeItHasAModelIsCreditedInFull` in settle. In `TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade` the homes now stay silent, nothing is skipped, and they must again be credited the promise from every release (K63)
