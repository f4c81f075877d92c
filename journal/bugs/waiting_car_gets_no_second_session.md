# After a flicker, a fault or a swap of cars, a car never charged

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** At a charger that waits for its central system, a car stayed at Preparing with no plan in force. By reading, a second car also inherited the first one's deadline and energy.
- **Cause:** A stay ended only if a reading happened to see the charger empty. An Available just after a boot erased the reason PowerLoss, and a fault did not count as an interruption.
- **Fix:** The driver keeps each departure until it has been read. It does not believe Available for 15 seconds after a boot. The reason Other is an interruption, and so is a stop with no reason beside a boot or a fault, and the steward stores that. A car whose session ended unseen counts as having had nothing.
- **Cost:** While no card is known, a resident's stop is undone if the charger gives it the reason Other, or gives none and then reboots. A car that is wrongly taken to have had nothing is paused for less.
- **Test:** `TestWhatEndsAStayAndWhatOnlyInterruptsIt` and `TestADepartureIsReadOnce` in internal/hub/ocpp, and `TestACarThatTakesAnothersPlaceUnseenHasItsOwnStay` in internal/hub/steward
