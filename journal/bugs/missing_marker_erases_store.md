# A missing marker file made a start delete every table

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The start was refused, but only after the data was gone.
- **Cause:** Pebble made a new database, and cleared away the files that it did not know.
- **Fix:** A used directory is opened read-only and checked first. A start reads the write-ahead log twice.
- **Test:** `TestAStoreWithAnythingMissingIsRefusedUntouched` in internal/cluster/replica/store
