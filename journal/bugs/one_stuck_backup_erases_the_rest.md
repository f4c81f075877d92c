# One backup that could not be removed cost all the others

- **Status:** fixed
- **Found by:** the test of the operator's tools at 046e874a
- **How it showed:** Each retry saved a backup and pruned a good one. After three, the last two days' were gone.
- **Cause:** A failure to prune counted as a failure to save.
- **Fix:** A saved backup is recorded as taken, and the failure to prune after it. If the recording fails, that alone is tried again.
- **Test:** `TestABackupCountsThoughAnOldOneCannotBeRemoved` in internal/server
