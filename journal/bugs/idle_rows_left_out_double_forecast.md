# A history with no rows for idle times doubled the forecast

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** The peak was 89.6 kW, against 45.2.
- **Cause:** Only hours of unbroken running were learned.
- **Fix:** Such gaps are filled with zeros, and the answer says so. See [histories that lack a part](../histories-that-lack-a-part.md).
- **Test:** `TestRestsThatAreLeftOutAreToldFromRowsThatAreLost` in internal/operate/fleetcsv
