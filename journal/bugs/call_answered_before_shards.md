# A call was answered as admitted before its shard had the decision

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With slow disks it got 200 while no home had a plan. Other changes got 503 there.
- **Cause:** The wait for the shards timed out, and that was ignored.
- **Fix:** An admitted call gets 503 while any of its shards lacks the decision, with words that say that it will take effect. A repeat goes on waiting.
- **Test:** `TestACallIsAnsweredOnlyOnceItsShardsHaveIt` in internal/server/retries_test.go
