# An acknowledgement was recorded again when its home returned

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The record gained one for a plan of an event that had been cancelled hours before.
- **Cause:** A device that left kept its highest version, and not the one that it had acknowledged.
- **Fix:** It keeps that too, for the record alone, so a device that was wiped meanwhile still gets plans.
- **Test:** `TestADeviceThatReturnsAcknowledgesNothingTwice` in internal/state/shard/shard_test.go
