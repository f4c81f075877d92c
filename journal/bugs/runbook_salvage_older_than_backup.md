# The runbook preferred a salvage that was older than the backup

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** A server was down when a medical exclusion and an admin's removal were confirmed and backed up. The other disks were lost, and the runbook said that its directory was newer than any backup. Both changes were lost.
- **Cause:** The claim was false, and the salvage's date ended in "or later", which seemed to agree.
- **Fix:** A salvage says that it has nothing after its date. It and the runbook say to compare that with the backup's, and to restore the latest.
- **Test:** `TestASalvageOfAServerThatWasDownShowsThatTheBackupIsNewer` in internal/server
