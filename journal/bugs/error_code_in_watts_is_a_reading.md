# In a column of watts, -9999 was learned as a reading

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Other load was 9.6 kW for a true 16, and 30% of the headroom was lost.
- **Cause:** Codes were looked for only among values that were out of bounds.
- **Fix:** Four or more nines with a minus, five or more without, and the ends of 16-bit ranges are codes in any unit. 9999 and -999 can be true watts, and are still used.
- **Test:** `TestAnErrorCodeIsNoReadingEvenWhereItCouldBeOne` in internal/operate/fleetcsv
