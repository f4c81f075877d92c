# A shard waited for its takeover under its lock

- **Status:** fixed
- **Found by:** [the design review](../design-review.md), from reading
- **How it showed:** Every shard that a server came to lead queued for cores with its lock held. It applied no entry meanwhile, and read all its models even if it had lost the lead.
- **Cause:** The only bound was on sections, inside the takeover.
- **Fix:** A server runs one takeover for every four cores, and at least two. Other shards wait unlocked, those with an event first, and leave the queue if they lose the lead. A takeover that has begun still runs to its end under the lock. The time of a failover at full size was not measured.
- **Test:** `TestShardsWaitForATakeoverUnlockedAndThoseWithEventsGoFirst` in internal/cluster/host. It tests the queue, so it cannot run on the old code
