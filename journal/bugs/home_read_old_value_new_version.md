# A home was read with its old opt-outs and its new version

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An edit that expected that version erased an opt-out which its author never saw, in 30 of 60 tries.
- **Cause:** The value came from the shard's owner, and the version from the control group, which can be ahead.
- **Fix:** The control group gives all that an edit can change, in the same read as the version. An unenrolled home is shown as it would return.
- **Test:** `TestAValueComesWithItsVersion` in internal/state/control/requests_test.go
