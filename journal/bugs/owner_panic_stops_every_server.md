# A panic in an owner would have stopped each server in turn

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** No such panic is known. One planted in a shard's turn ended the process, and the shard's next owner would have met it too.
- **Cause:** Nothing stood between the planner, the forecast or settlement and the process.
- **Fix:** A server drops an owner that panics, logs the stack, raises `owner_failed`, and starts another after a second. A fault that repeats still keeps that one shard from planning. Simulators do not recover, and nor does applying an entry.
- **Test:** `TestAnOwnerThatPanicsIsReplacedAndStopsNoServer` in internal/cluster/host
