# A home that was unenrolled after a restore kept its lost plan

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was refused at login and stayed held off, with nothing outstanding.
- **Cause:** A device with no known plan was removed at once, though it was in doubt.
- **Fix:** It stays, and is charged, until it has said what it holds.
- **Test:** `TestUnenrolledDeviceStaysUntilItHasSaidWhatItHolds` in internal/state/shard
