# In a column of watts, -9999.0 was learned as a reading

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** Headroom was 24 kW where 35 was right.
- **Cause:** Codes that could be readings were matched only without decimals.
- **Fix:** Trailing zeros are allowed.
- **Test:** `TestAnErrorCodeIsNoReadingEvenWhereItCouldBeOne` in internal/operate/fleetcsv
