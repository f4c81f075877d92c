# Plans that no event had booked there vanished from the past ledger

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Ten homes moved to another feeder in recovery. Its ledger showed their turns at the time, and nothing afterwards.
- **Cause:** Only a ledger with a forecast was traced, and only while the shard had an event.
- **Fix:** A ledger with plans now always has a forecast. It is traced while it has plans, event or not, which also covers those that come back after a restore.
- **Test:** `TestPlansThatNoEventHereBookedStayInThePastLedger` in internal/decide/owner/ledgerview_test.go
