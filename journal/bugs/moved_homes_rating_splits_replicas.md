# A moved home's new rating split the replicas

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After moves in a pickup, an import and a snapshot, replicas differed.
- **Cause:** An import gave the new nameplate only to the present account. Loading a snapshot gave it to departed ones too.
- **Fix:** Both use one function, which also runs as the format is raised.
- **Test:** `TestANewRatingReachesTheAccountThatAMovedHomeLeftBehindAsASnapshotWould` in internal/state/shard
