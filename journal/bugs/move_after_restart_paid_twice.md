# A home that changed shards just after a restart was measured twice, and stayed unconfirmed

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Its final row was `unconfirmed`, though its device had reported, and had the minutes of the outage twice.
- **Cause:** The handing over of its unbooked time was dated by the book's last tick, and a new owner had had none. So it lapsed at once, and the old shard estimated what the new one measured.
- **Fix:** It is dated by the owner's time.
- **Test:** `TestAHomeThatLeavesAsItsShardRestartsIsMeasuredOnce` in internal/decide/owner
