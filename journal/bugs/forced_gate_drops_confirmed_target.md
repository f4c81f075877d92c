# A forced gate left a shard without its part of a confirmed target

- **Status:** fixed
- **Found by:** a test of the core at b74b1ce9
- **How it showed:** A target was committed, and all servers lost power before the shard heard of it. After a forced gate, a lowered cut went on at its old depth, and a raise's kW were promised again to a new call.
- **Cause:** The shard took the control group's order, and so its revision, but did not move its promises. The verdict that followed was then no news.
- **Fix:** From level 8, promises follow that order. They take a target that the shard had missed, and give up minutes and revisions that the control group has lost. In place of a target that was lost, they go on as in the minute before it, which is exact only if the promise was flat.
- **Cost:** None.
- **Test:** `TestPromisesFollowTheControlGroupThroughAForcedGate` in internal/decide/owner
