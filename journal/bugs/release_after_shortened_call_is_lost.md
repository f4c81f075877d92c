# A release that followed an answered call was lost, and a freeze left no cut

- **Status:** fixed
- **Found by:** a test of the changes for speed, on the real programs
- **How it showed:** A worker died as a call was decided. The call got 200, and was shortened. A home that was then released was held for the whole cut. With a freeze in place of the release, 0 of 60 kW were given.
- **Cause:** [A call is answered before its shards have it](../the-tail-after-the-decision.md), and an update carried only the event's present order. The shard saw a shorter cut than it had reserved for, and dropped those plans. The release found none to lift, and the freeze let none be made.
  By reading, there were two more ways to overtake the call. An update for an older change carried later values without the order, and a shard applies settings and transformers before the orders of the same update.
- **Fix:** While a shard is owed an order, every update in every lane begins with the admission as it was decided. If the update has settings or rows, the admission is committed by itself first. Only an event whose cut is gone, with no later one beside it, still has its reserved plans dropped. No entry changes its meaning, so this holds during an upgrade too, whenever a server of this version leads.
- **Cost:** While a shard is owed an order, any other change waits for one more commit there. A shard that lacked a shortened call sends its first plans, and then replaces them, as the others did.
- **Test:** `TestChangesAfterAnAnsweredCallDoTheSameInAShardThatLacksIt`, `TestAReleaseOutlastsAnAmendmentInAShardThatLacksBothEvents` and `TestAnUpdateForAChangeFromBeforeADecisionTakesTheOrderAlong` in internal/state/control/answered_test.go
