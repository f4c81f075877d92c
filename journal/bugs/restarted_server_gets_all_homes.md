# Restarts left one server with most of the fleet

- **Status:** fixed
- **Found by:** restarting five servers in turn, with five feeders and 32 shards
- **How it showed:** One server came to own 80 to 100% of the fleet, and kept it.
- **Cause:** Servers evened out their numbers of groups, empty or not, and each gave away its lowest-numbered first. Those are the ones that are filled first.
- **Fix:** A shard weighs as much as it has devices. Those that weigh anything even out the weight, and empty ones the numbers. See [steady under overload](../steady-under-overload.md).
- **Test:** `TestHeavyGroupsAreSpreadOutAfterEachRestart` in internal/verify/sim/cluster
