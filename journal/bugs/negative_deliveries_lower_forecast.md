# A reversed house meter lowered the forecast

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** One meter of eight was negative day and night. The evening was forecast at 28 kW for 37.
- **Cause:** House meters were checked only as a sum.
- **Fix:** Readings that stay negative for longer than the sun shines count as missing. See [one screen for every meter](../one-screen-for-every-meter.md).
- **Test:** `TestSpoiltMetersLowerAStreetsEveningNoMoreThanBlanksDo` in internal/decide/intake
