# An event's rebound differed between its page and its file

- **Status:** fixed
- **Found by:** a trial of the console of 982751f3
- **How it showed:** 33.6 kWh against 28.1.
- **Cause:** The report also counted the luck of homes that held no plan, and so have no row.
- **Fix:** In a recovery such a device is its own baseline.
- **Test:** `TestTheReportsReboundIsThatOfTheRows` in internal/decide/settle
