# A tighter floor did not reach a home that was in touch

- **Status:** fixed
- **Found by:** `TestProtectedNights`, on seed 400817
- **How it showed:** A home that was leaving a timed order still had its old floor 15 minutes later.
- **Cause:** Its plan was repeated without the steps that had passed. The home was free at that moment, and the shorter plan did not fit the ledger.
- **Fix:** Such a plan is repeated whole, which needs no room.
- **Test:** `TestNightsThatOnceFailed` in internal/decide/owner
