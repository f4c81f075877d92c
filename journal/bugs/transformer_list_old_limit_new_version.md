# The list of transformers gave an old limit with the new version

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a derating to 30 kW it gave 58.8 kW, and nine tenths of that was then accepted.
- **Cause:** The value came from the shard's owner, and the version from the control group, which can be ahead.
- **Fix:** The control group gives all that an edit can change, in the same read as the version. An unenrolled home is shown as it would return.
- **Test:** `TestAValueComesWithItsVersion` in internal/state/control/requests_test.go
