# A backup that could not be saved counted as taken

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `cluster backup` failed on a full disk, and `backup_old` ended all the same.
- **Cause:** The server recorded the backup once it had sent the bytes. The command also never synced the directory that it renamed the file in.
- **Fix:** The command and the Go client ask for a tentative backup, and report it once it is on disk. A script that downloads one without `tentative` is still taken at its word, since it would otherwise have the alarm for ever.
- **Test:** `TestABackupCountsOnlyOnceItIsSaved` in internal/server
