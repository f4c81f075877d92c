# Registers that stood still hid the peak

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** Three house meters of eight stood still from noon to midnight. The evening was forecast at 23 kW for 37, and stayed trusted.
- **Cause:** House meters were checked only as a sum.
- **Fix:** The stall and its catch-up count as missing, and the meters are named. See [one screen for every meter](../one-screen-for-every-meter.md).
- **Test:** `TestSpoiltMetersLowerAStreetsEveningNoMoreThanBlanksDo` in internal/decide/intake
