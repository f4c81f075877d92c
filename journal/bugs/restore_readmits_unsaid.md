# A restore brought back a removed worker and a retired backup key, and did not say so

- **Status:** fixed
- **Found by:** the review of b74b1ce9, and a test of the operator's tools
- **How it showed:** A worker that was removed after the backup owned a shard after the restore. New scheduled backups opened with a key that had been retired since.
- **Cause:** `backup verify`, `restore` and the runbook named only operators and gateways.
- **Fix:** They name the workers and the backups' recipients, and say what to repeat. A backup cannot know what was removed after it, so both still come back until that is done.
- **Test:** `TestAWorkerRunsOnThroughARestore` and `TestABackupByHandIsEncryptedAndOutlivesTheLossOfEitherKey` in internal/server
