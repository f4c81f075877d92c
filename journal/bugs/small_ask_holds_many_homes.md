# An ask of 4 kW held 200 homes
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Seven would have given it twice over. After the first fix, 3 runs in 12 on real servers still held 42 to 88 homes, where ten feeders need 20.
- **Cause:** The held homes had to make up for the swings of the whole section's thermostats, however small the ask. And a round that found most devices silent asked for a large share of the few that were left. That share then applied to the rest as they returned.
- **Fix:** Where the ask is smaller than those swings, free thermostats count at their mean, and the fewest homes that give it twice over are taken (allocate/small.go). If over a quarter of the devices are silent and the ask is met without them, those that return get the share that would do with all of them back. All of 12 runs then held 20 homes, and four of them met such a silence. A feeder still takes up to six more if one of its held homes comes to need a turn.
- **Test:** `TestATinyAskHoldsOnlyAFewHomes` and `TestHomesThatReturnFromSilenceAreHeldOnlyIfNeeded` in internal/decide/planner/offer_test.go
