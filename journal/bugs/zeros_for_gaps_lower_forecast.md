# Zeros for a meter's missed readings lowered the forecast

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** The peak was 39.7 kW, against 45.2.
- **Cause:** Readings were judged only as hourly means.
- **Fix:** Zeros and codes amid ordinary loads are blanked first, and the answer says so.
- **Test:** `TestAMetersPlaceholdersAreBlankedAndItsExportsAreNot` in internal/operate/fleetcsv
