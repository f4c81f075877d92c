# A hub that restarts with no clock loses the turns after a pickup

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** Its thermostat stayed at 19 °C. The floor still applies.
- **Cause:** Those turns were not stored, and the hub forgets the outage once its pickup ends. Nor was the end of a pickup stored, so a crash put a device that it had freed under the no-clock rule.
- **Fix:** The device's memory has both. The turns count from the power's return, so that they keep their place among the neighbours'. Learning the time, or another power cut, ends them.
- **Test:** `TestTheTurnsAfterAPickupOutlastACrashAndKeepTheirPlace` and `TestACrashDoesNotHoldWhatAPickupHasFreed` in device
