# Restoring an earlier release's backup unmarked released homes

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Six homes were released in a cut under 83ba994, and its backup was restored. No row was marked, and the neighbours got 11.8 of their 13.9 kWh.
- **Cause:** What format 3 lacks was filled in only when a directory was upgraded in place.
- **Fix:** It is also filled in for each shard of format 3 in a backup or a salvage.
- **Test:** `TestARunningReleaseOrOverrideEntersTheDiaryAtAnUpgrade` in internal/cluster/migrate
