# A late restore pays for a cut that was cancelled

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** An event is cancelled after the backup, which is restored two hours after its end. No home was held, and 46 kWh are paid, as unconfirmed. An event that had been moved by an amendment was paid 54 kWh where it had been. Ten homes that joined a cut after the backup gave 27 kWh, and were paid 10.
- **Cause:** Devices whose plans have ended send back only a version, and a day with a cut uses as much as one without. So a cut that was made looks like one that was cancelled, and the promise was booked as given. The restored cluster's own plans for the recovery named the event too, and were taken for proof of it. Homes that joined were given a share of a promise that had been made without them.
- **Fix:** Such kWh are [held until an operator rules](../rows-held-for-a-ruling.md). The shard writes down what each device sent back, and whom the backup had booked. The homes that joined are now held for 19 to 23 kWh.
- **Test:** `TestACutThatNoPlanShowsIsHeldForAnOperator`, `TestACutThatWasMovedAfterTheBackupIsNotPaidWhereItWas` and `TestHomesThatJoinedACutAfterTheBackupAreHeldForAboutWhatTheyGave` in internal/decide/owner; `TestRowsThatARestoreLeavesInDoubtWaitForARuling` in internal/server
