# An unenrolled home was shown as it no longer was

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An import moved it and took off its medical flag. Reads showed neither, and it came back changed under the version that was read.
- **Cause:** The value came from the shard's owner, and the version from the control group, which can be ahead.
- **Fix:** The control group gives all that an edit can change, in the same read as the version. An unenrolled home is shown as it would return.
- **Test:** `TestAValueComesWithItsVersion` in internal/state/control/requests_test.go
