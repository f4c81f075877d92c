# Keeping fewer backups did not free a full volume

- **Status:** fixed
- **Found by:** the test of the operator's tools at 046e874a
- **How it showed:** After `backup policy --keep 2` five files stayed, and backups went on failing.
- **Cause:** Pruning came only after a good backup, for which there was no room.
- **Fix:** When there is no room, the shelf is pruned to the policy's number, never fewer, and the backup is tried again.
- **Test:** `TestOnlyAFullShelfIsPrunedFirstAndOnlyToItsPolicy` in internal/cluster/backup
