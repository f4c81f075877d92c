# Batteries that gave the grid's flow as their home's load were underpaid

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** Their homes were paid 94 kWh for 149.
- **Cause:** They seemed to supply more than their homes used, as for another programme.
- **Fix:** A load that steps with the battery's own power has that taken out.
- **Test:** `TestDevicesThatObeyAndMisreportFareAsSoundOnesDo` in internal/decide/owner
