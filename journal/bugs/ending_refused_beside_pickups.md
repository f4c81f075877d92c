# An order that ended in an outage can have its ending refused

- **Status:** open
- **Found by:** `TestProtectedNights`, on 4 seeds of 2,000, and 6 of 2,000 more. On seed 200954, devices also hold turns that lack their supply, which is not traced
- **How it shows:** Once the power is back, the ledger refuses the booking that would end the turns, several times over. Homes keep their plans meanwhile, so they are held for longer.
- **Cause:** The planner's draft and the ledger disagree beside pickups, by 14 to 1,200 W. On one seed it is in the check of take-overs, for which the ledger seems to leave out the passed peak. The others are not traced.
- **Fix:** None yet. Checking earlier take-overs again with each new plan mended none of three seeds.
- **Test:** `TestAnOrdersEndIsStillRefusedBesidePickups` in internal/decide/owner is expected to fail
