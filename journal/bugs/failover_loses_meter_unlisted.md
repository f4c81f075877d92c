# A failover lost meter readings, and did not list them

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 13 minutes were gone from the ledger, and `not_kept` was empty.
- **Cause:** Readings were only in the models, which are saved every 15 minutes.
- **Fix:** The last half hour of readings is committed every five minutes, in place of the last. A new owner takes them up, and lists the minutes after them. That costs one log entry a shard every five minutes.
- **Test:** `TestAFailoverLosesFewReadingsAndListsThem` in internal/decide/owner/ledgerview_test.go
