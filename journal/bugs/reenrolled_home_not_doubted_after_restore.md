# A home that was enrolled again after a restore was not doubted

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cut was booked beside its unknown plan.
- **Cause:** Only a device that was new to the shard was doubted.
- **Fix:** Any device that gets an account while lost plans may be in force is.
- **Test:** `TestDeviceThatWasOutAtTheBackupIsDoubtedOnItsReturn` in internal/state/shard
