# A cancel missed homes that were between shards

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Twelve were cut with nothing outstanding.
- **Cause:** Only devices in the shard at the verdict were recalled.
- **Fix:** A device that arrives with an older revision of an event is recalled on arrival.
- **Test:** `TestCancelReachesAHomeThatWasBetweenShards` in internal/state/shard
