# A restored cluster dated its first backup before the one that it came from

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** Files that were written at 07:51 and 07:59 said 07:46:34. The runbook picks a backup by that time.
- **Cause:** While devices have yet to bear the time out, a backup is dated by the last time in the log. The schedule took one at once.
- **Fix:** The schedule waits for devices for up to ten minutes after a start. No backup is dated before its source, plus the time that its server has run. With no devices, one can still be dated early by the time that the cluster was down.
- **Test:** `TestABackupOfARestoredClusterIsDatedAfterItsSource` in internal/server
