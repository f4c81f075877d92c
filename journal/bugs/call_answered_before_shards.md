# A call was answered as admitted before its shard had the decision

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With slow disks it got 200 while no home had a plan. Other changes got 503 there.
- **Cause:** The wait for the shards timed out, and that was ignored.
- **Fix:** An admitted call got 503 while any of its shards lacked the decision. An emergency cut still does. Any other call is now [answered at its decision](../the-tail-after-the-decision.md), and reads wait for their shards.
- **Test:** `TestEveryReadAfterACallsAnswerShowsItsPlans` and `TestAnEmergencyCutIsAnsweredOnlyOnceItsShardHasIt` in internal/server/retries_test.go
