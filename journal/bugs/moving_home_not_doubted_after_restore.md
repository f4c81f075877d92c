# A home that was moving at the backup was not doubted

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Nothing held up a new cut beside it.
- **Cause:** Its handover overwrote the doubt.
- **Fix:** It is doubted as it arrives.
- **Test:** `TestDeviceThatWasMovingAtTheBackupIsDoubtedOnArrival` in internal/state/shard
