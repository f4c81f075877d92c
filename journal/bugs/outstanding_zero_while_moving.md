# Outstanding read zero while a home was between shards

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 26 of 1,465 reads were all zero.
- **Cause:** Neither shard counts a home on its way.
- **Fix:** An answer that would be zero counts a shard if a move was under way, or began meanwhile. That costs one more read of the control group.
- **Test:** `TestMovesShowsAHomeBetweenShardsAndThatOneHasSetOut` in internal/state/control
