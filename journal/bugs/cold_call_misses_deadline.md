# A healthy cluster refused the coldest night's call

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** At -21 °C, with 30,000 homes to a core, 17 shards "made no offer in time".
- **Cause:** The deadline for offers did not tell a dead shard from one at work.
- **Fix:** Shards say that they are at work, and what they have so far. See [planning aside](../planning-aside.md).
- **Test:** `TestASlowShardMakesACallSlowerAndNotSmaller` and `TestAShardThatRunsOutOfTimeOffersWhatItHas` in internal/state/control
