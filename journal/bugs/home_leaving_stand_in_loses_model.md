# A home that left a stand-in's shard lost its model

- **Status:** open in part. A home that moves into a stand-in's shard still learns again
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** It was found by reading. In the owner's test rig, eight unusual homes moved to another shard while no server could read their feeder's models. A cut soon after gave them a baseline of 8.2 kW, where a sound move gave 4.4. On the real programs, with ordinary homes and exact sensors, the baselines showed no difference.
- **Cause:** The handover carries the models that the owner has, and a [stand-in](../models-that-cannot-be-read.md) has only cautious ones. Nothing sent the true ones after it.
- **Fix:** A new owner offers the saved models of homes that have left, 256 at a time for an hour, and the coordinator brings them to those homes' shards. A device takes the unit, house and habits of a model that goes further back than its own. That baseline is then 4.5 kW. Refusing the move would have held up the medical exclusions that travel in the same update. Marking a model as cautious was tried first, but the mark would be lost where the new shard has a stand-in too.
- **Cost:** Five bytes for each saved device, and it works only at level 8. The offers are kept in memory, so they are lost if the relieving owner dies before the coordinator's next round, which is every 30 seconds. A home that moves from a sound shard into a stand-in's still learns again, unless its old shard changes owner before its next lasting save.
- **Test:** `TestAHomeThatLeavesAStandInGetsItsModelLater` in internal/decide/owner, and `TestAModelThatWasLeftInASaveIsBroughtToItsHomesShard` in internal/state/control
