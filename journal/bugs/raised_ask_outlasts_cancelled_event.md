# An ask of 160 kW cut 303 once another event was cancelled
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The other event had had all of one feeder.
- **Cause:** The raised ask stayed in the order for every section.
- **Fix:** The order keeps the operator's own ask. After the decision a section aims at its promise, plus its share of what is still missing, and at least a quarter of what it lacked so that its homes are armed.
- **Test:** `TestAFeederThatReturnsIsNotAskedTheRaisedAsk` in internal/decide/owner/aim_test.go
