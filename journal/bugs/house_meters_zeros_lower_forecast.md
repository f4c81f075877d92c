# Zeros for house meters' missed readings lowered the forecast

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** With a zero for one quarter hour in five, the evening was forecast at 30 kW for 37.
- **Cause:** Only a transformer's history had a rule for zeros.
- **Fix:** Every meter passes one screen. See [one screen for every meter](../one-screen-for-every-meter.md).
- **Test:** `TestSpoiltMetersLowerAStreetsEveningNoMoreThanBlanksDo` in internal/decide/intake
