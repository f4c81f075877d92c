# A new control leader forgot how to steer

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** When the control leader was killed in a cut whose model was a fifth out, the live feed jumped away from the report, and took minutes to return.
- **Cause:** The lean and the holdout's correction were only in the leader's memory. A new one sent zeros, which replaced the owners' good figures. Reading found a related fault: a shard that answered with an error counted as giving nothing, and one with a new owner made the whole event's lean fade.
- **Fix:** A new leader first asks the owners for what they were last sent, and goes on from the newest. A sum of balances that lacks any shard's measure moves neither the lean, the correction nor the make-up.
- **Cost:** Nothing is made up across feeders for four minutes after any of an event's shards changes owner, or while one cannot answer. An owner of version 0.8 still forgets, during an upgrade.
- **Test:** `TestANewCoordinatorGoesOnFromTheOwnersNewestSteer` and `TestABalanceThatIsNotWholeMovesNothing` in internal/decide/coordinator; `TestAnOwnerHandsItsSteerToANewCoordinator` in internal/decide/owner
