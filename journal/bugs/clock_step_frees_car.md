# A step of the hub's clock frees a car

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a correction of three hours, a charger drew 7.2 kW under a cap of 0.
- **Cause:** It was told the computer's time plus an old offset.
- **Fix:** Its time runs on the computer's timer.
- **Test:** `TestAStepOfTheComputersClockDoesNotReachTheCharger` in internal/hub/ocpp
