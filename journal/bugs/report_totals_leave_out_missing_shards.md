# A report's totals leave out shards that did not answer

- **Status:** fixed
- **Found by:** overloading a cluster of 5446114d
- **How it showed:** With shards changing owner, `mean_kw` was 7,894 for a cut of 26,000 kW. Only `missing_shards` said so. The prompts of a protection order did not even say that, and an event's tiles gave partial counts.
- **Cause:** The sum was of whichever shards answered.
- **Fix:** A server keeps each shard's latest part for five minutes, the most that a report may lag, and uses it while that shard is missing. With no such part, it answers 503. Always answering 503 was not chosen: under overload, some shard of 32 is missing for much of the time. The prompts say when they are incomplete, and the tiles say unknown.
- **Test:** `TestAReportHasEveryHomeWhileAShardHasNoOwner` in internal/verify/sim/virtual, `TestAReportIsOfAllItsShardsOrIsNotGiven` in internal/operate/backend, and `TestOrdersAndListsAreShownAsTheyStand` in internal/operate/console
