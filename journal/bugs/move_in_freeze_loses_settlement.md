# A move in a freeze lost a home's row
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four homes were held for the whole cut, and had none.
- **Cause:** A section in scope measured only once it had booked.
- **Fix:** An event lists the sections that host it, apart from its commitments.
- **Test:** `TestAHomeThatMovesInAFreezeIsPaid` in internal/decide/owner/settlement_test.go
