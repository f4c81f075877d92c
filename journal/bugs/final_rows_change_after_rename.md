# A rename changed final rows' feeders
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 30 of 40 rows moved, and the totals by feeder with them.
- **Cause:** The feeder was looked up at each read.
- **Fix:** It is stored at conclusion. Rows that an earlier release made final have none stored, and still follow their transformer.
- **Test:** `TestFinalRowsKeepTheFeederThatTheyWereSettledUnder` in internal/decide/settle
