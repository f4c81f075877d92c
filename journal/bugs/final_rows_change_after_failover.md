# Final rows changed after a failover
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** All 20 rows of a feeder did.
- **Cause:** Final was a flag in memory until the whole shard was.
- **Fix:** Each section is committed as it concludes, with its pool's share, and is shown as final only then.
- **Test:** `TestNoRowIsFinalUntilItIsCommitted` in internal/decide/settle
