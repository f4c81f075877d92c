# A backup could not be verified from a pipe

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** It failed with "illegal seek", so an encrypted copy had to be written out in the clear.
- **Cause:** The reader went back in the file after its header.
- **Fix:** It reads on. A restore, which must read several times, says that it needs a plain file.
- **Test:** `TestABackupCanBeReadFromAPipeButNotRestoredFromOne` in internal/cluster/setup
