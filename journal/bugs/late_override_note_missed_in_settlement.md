# A late note missed the settlement
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The record had the override, and the row did not.
- **Cause:** Notes were looked at only until the cut was booked.
- **Fix:** Rows are judged until they are final. An override with no date is placed by when the device was last heard obeying.
- **Test:** `TestARowGoesByTheRecordHoweverLateThatComes` in internal/decide/settle/facts_test.go
