# Hours on a slow time erase pay

- **Status:** fixed
- **Found by:** the independent test of the fixes to wrong times
- **How it showed:** After an outage, four hours on a time five hours behind took a cut from 22 kWh to none.
- **Cause:** The wrong time had seen more, so owners did not return to the right time's save, and only a return compared the cuts that each had seen.
- **Fix:** They are compared either way. A slow time that ran through all of the cut's minutes again could still tie, until [saves were weighed for each event](../pay-across-leaps.md).
- **Test:** `TestNoLeapOfTheTimeLeavesPayBehind` in shard, and `TestASlowTimeThatRunsThroughACutAgainErasesNoPay` in owner
