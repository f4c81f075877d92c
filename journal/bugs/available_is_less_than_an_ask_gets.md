# A preview with no ask showed less than an ask could get
- **Status:** open in part. After later changes to the planner its script faults in 2 runs of 4, where little is to be had: 11 kW were available, and an ask got 16. That was not traced
- **Found by:** the review of 83ba994
- **How it showed:** 56 kW were said to be available, and an ask got 118.
- **Cause:** Aimed at everything, the simulation had one poor step, and that was the offer.
- **Fix:** First plans preheat only where the ledger has room for it. An offer that falls short tries other aims (planner/aim.go), which costs up to a few more simulations of that section.
- **Test:** `TestNoAskGetsMuchLessThanAnotherCould` in internal/decide/planner/offer_test.go; and `knownbugs/run available_is_less_than_an_ask_gets`, which is expected to fail
