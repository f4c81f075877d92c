# After an upgrade from before 83ba994, an event counted a moved home twice

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Three of 20 homes changed shards in a cut under 1bad0f5. After the upgrade the event had 23 planned homes, and 23 settlement rows.
- **Cause:** Those releases marked a moved home in both shards, and noted no move in settlement. Today's counts take every mark, and rows are joined only for homes that are known to have moved.
- **Fix:** The conversion unmarks the home in the events of the plans that it took along, and keeps the count of its override. A shard that hears of an event later marks the devices that hold its plans. Rows of an event that was not final at the upgrade are joined across shards. Those that were final stay as they were paid, split rows too.
- **Test:** `TestAHomeThatMovedUnderAnEarlyReleaseIsCountedOnce` and `TestAHomeThatMovedUnderAnEarlyReleaseHasOneSettlementRow` in internal/cluster/migrate
