# OpenADR refused a limit of a week

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 046e874a
- **How it showed:** `P1W`, `P1M` and `P1Y` got 400, though a limit may last a year.
- **Cause:** Durations were read as for cuts, which are short.
- **Fix:** Weeks, months and years are read, the last two by the calendar.
- **Test:** `TestALimitMayLastWeeksMonthsOrAYear` in internal/operate/openadr
