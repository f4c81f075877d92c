# A backup replaced the named pipe that it was to go through

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The command exited 0, the reader got nothing, and the pipe became a file with the cluster's keys.
- **Cause:** The finished file was renamed over whatever was at the path.
- **Fix:** Backups and exports refuse a path that is, or leads to, anything but a plain file. Streaming to it was not chosen: a reader could not tell a broken backup from a whole one, and another user may have made the pipe.
- **Test:** `TestAFileIsNeverSavedOverAPipe` in internal/operate/cli
