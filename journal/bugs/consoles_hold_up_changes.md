# Open consoles held up changes

- **Status:** fixed
- **Found by:** 100 consoles on 30,000 homes, with two processors
- **How it showed:** An opt-out took 1.6 to 4.7 s in place of 0.03.
- **Cause:** Its answer counts the homes that it has yet to reach, and that count waited in the shard's queue of views. Views also took every processor, so each step of the change waited for one.
- **Fix:** Such counts have a queue of their own. A server works on the views of only half as many shards at once as it has processors. See [steady under overload](../steady-under-overload.md).
- **Test:** `TestTheAnswerToAChangeWaitsForNoView` and `TestOnlySomeShardsWorkOnViewsAtOnceAndTheRestStillTakeChanges` in internal/cluster/host
