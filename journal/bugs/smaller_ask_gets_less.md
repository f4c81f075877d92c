# A smaller ask got less than a larger one
- **Status:** open in part. The first cause is mended. Since first plans have been checked against the floor, offers for three hours on 50 kVA are low and vary with the ask: 0.7 got 0.132 where 1.15 got 0.196. Next, try a fixed ladder of aims that does not depend on the ask
- **Found by:** the review of 83ba994
- **How it showed:** An ask of 1.1 kW a home got 0.833, and one of 0.95 got 0.449.
- **Cause:** Until it acknowledges a plan, a device is charged its usual draw while it is off too. On a tight transformer that left so few turns that "preheating" cooled the homes. And only one aim was ever simulated.
- **Fix:** First plans preheat only where the ledger has room for it. An offer that falls short tries other aims (planner/aim.go), which costs up to a few more simulations of that section.
- **Test:** `TestNoAskGetsMuchLessThanAnotherCould` in internal/decide/planner/offer_test.go, and `TestNoticeDoesNotLowerAnOffer`
