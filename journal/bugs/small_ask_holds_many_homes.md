# An ask of 4 kW held 200 homes
- **Status:** open in part. Its script faults in 3 runs of 12, at 46ec69a too: 42 to 88 homes are held where about 20 would do. That was not traced
- **Found by:** the review of 83ba994
- **How it showed:** Seven would have given it twice over.
- **Cause:** The held homes had to make up for the swings of the whole section's thermostats, however small the ask.
- **Fix:** Where the ask is smaller than those swings, free thermostats count at their mean, and the fewest homes that give it twice over are taken (allocate/small.go).
- **Test:** `TestATinyAskHoldsOnlyAFewHomes` in internal/decide/planner/offer_test.go; and `knownbugs/run small_ask_holds_many_homes`, which is expected to fail
