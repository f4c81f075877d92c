# A cancelled cut came back with the planner's next wave

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 4,500 home-minutes returned 30 seconds after the cancel.
- **Cause:** Wishes that were left over outlived their order.
- **Fix:** They are dropped when an order goes, and replicas refuse a planner's plan that adds a hold in recalled minutes.
- **Test:** `TestNoPlanForALaterEventBringsACancelledCutBack` in internal/decide/owner; `TestReplicasRefuseAPlanThatBringsACancelledCutBack` in internal/state/shard
