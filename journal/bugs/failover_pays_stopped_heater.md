# After a failover or a silence, a heater that had stopped was paid after all
- **Status:** fixed
- **Found by:** an outside check of 050f8a3
- **How it showed:** Five heat pumps that were off at the unit before the call kept 0.36 to 0.60 kWh each, if the server was killed in the cut or they were silent for half an hour.
- **Cause:** The stop was dated by counting idle reports backwards. The count was not saved, and missed every minute without a report.
- **Fix:** The time at which it was first seen idle is kept, and saved with its model. Its energy total shows whether it ran unseen. Models are saved as each cut begins, as well as every 15 minutes. A stop can be lost only if the server fails between the stop and the cut, and nobody hears the device again before the cut.
- **Test:** `TestAStoppedHeaterIsNotPaidForMinutesThatWentUnseen` and `TestAFailoverDoesNotLoseAStopThatCameJustBeforeTheCut` in internal/decide/owner
