# A store without its write-ahead log started as healthy

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A confirmed derating was gone, and a salvage called the disk whole.
- **Cause:** Nothing outside the log said how long it had been.
- **Fix:** As for damaged_log_drops_changes_unseen. A store with no log at all is refused too.
- **Test:** `TestAStoreWithAnythingMissingIsRefusedUntouched` in internal/cluster/replica/store
