# A charger's queued samples pass for the present

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 0 W was reported for 7,200.
- **Cause:** Their times were ignored.
- **Fix:** An old sample is dropped, unless a steady lag shows that the charger keeps another time.
- **Test:** `TestOnlyPresentSamplesCountHoweverTheyAreWritten` in internal/hub/ocpp
