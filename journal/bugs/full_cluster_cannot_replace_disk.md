# A cluster of 15 could not replace a disk

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The server waited for ever to join.
- **Cause:** The limit counted the member that was being replaced.
- **Fix:** It counts only those that stay. A drained server also stays drained on a new disk.
- **Test:** `TestAFullClusterCanReplaceADisk` in internal/cluster/replica/core
