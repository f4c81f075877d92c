# An order that ended in an outage could have its ending refused

- **Status:** fixed
- **Found by:** `TestProtectedNights`, on 10 seeds of 4,000
- **How it showed:** Once the power was back, the ledger refused the booking that would end the turns, several times over. Homes were held for longer.
- **Cause:** Two. Plans were fitted with no schedule, and were given back the one under way only as they were issued, which the ledger charges for. And the ledger checked take-overs without the peak that had passed, where the planner's draft had it.
- **Fix:** A wish keeps such a schedule before it is fitted. From format 6, both checks use the same peak.
- **Test:** `TestNightsThatOnceFailed` in internal/decide/owner
