# A last disk could not be salvaged if its log was damaged before its last block

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** With a bad bit 36 KB from the log's end, the runbook's steps saved nothing.
- **Cause:** The salvage opened its copy as a server does, which takes only damage in the last 32 KB for the log's end.
- **Fix:** The copy's log is cut at the damage. The loss is still refused until the operator deletes `synced`.
- **Test:** `TestACopyOpensUpToTheDamageInItsLogOnlyWithoutItsMark` in internal/cluster/replica/store
