# A ledger read with a mistyped year killed two of three servers

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A viewer asked for a ledger from 2172. The owner passed 1 GiB, and the retry did the same to the next owner.
- **Cause:** The owner opened a draft from now to the end of the span, and a draft has a place for every minute.
- **Fix:** The draft ends at the ledger's reach. A span beyond that is empty.
- **Test:** `TestALedgerYearsAheadIsEmptyAndCostsNothing` in internal/decide/owner/ledgerview_test.go
