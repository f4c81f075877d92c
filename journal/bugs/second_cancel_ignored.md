# The second of two cancels in a freeze was ignored

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The third of four cuts stayed whole.
- **Cause:** Both cancels were merged into one span, of which only the first gap was looked at.
- **Fix:** Each device has a recall for each event, met only by what its plans hold (see ../recalls-and-floors.md).
- **Test:** `TestEachOfSeveralCancelledCutsLeavesThePlans` in internal/decide/owner; `TestALaterCancelLeavesAnEarlierOneUnmet` in internal/state/shard
