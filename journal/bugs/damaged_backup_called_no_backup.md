# An encrypted backup with early damage was said not to be a backup

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** A changed byte in the first 64 KiB gave "is not a backup".
- **Cause:** The error from decrypting the first block was not looked at.
- **Fix:** It is reported as damage.
- **Test:** `TestTheAPIsBackupOpensOnlyWithItsTakersTokenAndSaysIfItIsDamaged` in internal/server
