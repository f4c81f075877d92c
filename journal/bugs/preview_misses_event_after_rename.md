# After a rename a preview did not name the event that cut it down
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its `beside` was empty.
- **Cause:** The control group compared feeder names as they were at the call.
- **Fix:** The list comes from the shards' offers.
- **Test:** `TestAPreviewNamesAnEventOfItsFeedersOldName` in internal/decide/owner/aim_test.go
