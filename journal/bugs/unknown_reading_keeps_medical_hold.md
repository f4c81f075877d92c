# An unknown reading kept a medical home's hold

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** While an ecobee gave -5002 for its room, a medical exclusion removed no hold in 45 minutes.
- **Cause:** One bad reading dropped the whole view. With OpenADR, a thermostat with no sound reading had no view either.
- **Fix:** The holds are read apart from the readings, in both drivers. A thermostat with no sound reading is only not promised. Nor is one whose readings are 45 minutes old.
- **Cost:** None.
- **Test:** `TestAnUnknownReadingHidesNoHold` in internal/bridge/ecobee
