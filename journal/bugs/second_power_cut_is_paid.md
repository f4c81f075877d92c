# A second power cut was paid as a reduction
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a flicker, a power cut over the whole event earned its full baseline.
- **Cause:** Only the oldest note of each kind was kept, in memory.
- **Fix:** Every power cut is kept in the device's diary, and the model follows the longest.
- **Test:** `TestEveryPowerCutOfAGapHasNoBaseline` in internal/decide/settle/facts_test.go; `TestADiaryKeepsEveryPowerCut` in internal/state/shard
