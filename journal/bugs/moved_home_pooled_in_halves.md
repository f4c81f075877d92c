# A home that changed shards was pooled in both

- **Status:** fixed
- **Found by:** the review of 982751f3
- **How it showed:** The rows added up to a few Wh more than the report.
- **Cause:** Each shard pooled the stays that it had, but the whole home was credited at the share of the last.
- **Fix:** Its figure so far goes along, and only the last shard pools it.
- **Test:** `TestTheRowsAddUpWhenAHomeMovesToAnotherShard` in internal/decide/settle
