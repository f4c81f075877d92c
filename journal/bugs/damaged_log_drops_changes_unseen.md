# One bad bit in the write-ahead log dropped the changes after it

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cluster of one started as healthy without 31 of 40 confirmed changes.
- **Cause:** Pebble takes damage in the last block for the end of the log.
- **Fix:** The file `synced` counts the writes that were synced, and a store with fewer is refused. It costs one small write for each sync. A disk that lost synced writes used to be mended by its peers in silence, and must now be moved aside.
- **Test:** `TestAStoreWithAnythingMissingIsRefusedUntouched` in internal/cluster/replica/store
