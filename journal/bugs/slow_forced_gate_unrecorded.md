# A gate that was slow to open was forced with no row in the record

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Nothing said who had forced it.
- **Cause:** The row was written only if the server was ready within three seconds.
- **Fix:** The server keeps trying to write it, apart from the request. The new generation has a row of its own, in case that server dies first.
- **Test:** `TestAGateForcedOverAnOldDiskStartsAGeneration` in internal/server
