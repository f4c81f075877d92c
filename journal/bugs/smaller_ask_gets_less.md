# A smaller ask got less than a larger one
- **Status:** fixed
- **Found by:** the review of 83ba994, and again after 433dc31
- **How it showed:** An ask of 1.1 kW a home got 0.833, and one of 0.95 got 0.449. Later, on 50 kVA, 0.7 got 0.132 where 1.15 got 0.196.
- **Cause:** On a tight transformer "preheating" cooled the homes, and only one aim was ever simulated. Then, once first plans were checked against the floor, margins for free thermostats took all the room, so most homes were left out, and different ones at every aim.
- **Fix:** First plans preheat only where the ledger has room for it. The margins take at most a fifth of the spare room (../last-homes-on-a-tight-transformer.md). An offer that leaves many homes out and falls short is the best of a fixed ladder of aims (planner/aim.go), and no aim off the ladder counts.
  That costs up to 21 more simulations of such a section; the time was not measured. The script's three hours now get 0.36 to 0.40 at any larger ask.
- **Test:** `TestOnATightStreetNoAskGetsLessThanASmallerOrALargerCould` in internal/decide/planner/floor_test.go, `TestNoAskGetsMuchLessThanAnotherCould` and `TestNoticeDoesNotLowerAnOffer`
