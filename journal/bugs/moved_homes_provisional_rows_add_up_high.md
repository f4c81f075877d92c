# After an upgrade from 982751f3, a feeder's provisional rows can add up to a few watt-hours too much

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** If a home changed shards in a cut under 982751f3 or earlier, its feeder's provisional rows add up to 1 to 10 Wh more than the report. With three homes, of which one has much bad luck, a test gives 240 Wh.
- **Cause:** A home's luck is pooled in one shard, which needs the figure that the home brought there. Those releases saved none, so each shard pools its own part.
- **Fix:** None was built. The shards would have to exchange the parts of such a home. Crediting each shard's part by itself would also add up, but rows that are already final are read through the same rule, so it would need a mark of its own in each account. It only shows if such an event is not yet final when the servers stop for the upgrade. No move at format level 5 or later is affected.
- **Test:** `TestTheRowsStillAddUpHighWhenAHomeMovedUnderFormat4` in internal/decide/settle, which is expected to fail
