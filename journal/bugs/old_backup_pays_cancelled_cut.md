# After a backup from before level 7 was restored, a cancelled cut could be paid

- **Status:** fixed
- **Found by:** following the runbook on real servers, with a backup of 5446114d
- **How it showed:** A cut for 30 homes was booked, backed up and cancelled. The homes served another event that night, and the backup was restored 15 hours after the cut. Within seconds of the servers' start, every row was final, with 34.8 kWh in all. After `finish-upgrade` no row was held, so no ruling was taken, and the statement paid it. From a backup at level 7, the same rows were held.
- **Cause:** A restored cluster had its backup's level. Lost plans are booked at each device's first report, and at level 6 a saved account has no place for [what is in doubt](../rows-held-for-a-ruling.md). So it was paid as estimated, before anyone could raise the level.
- **Fix:** A restore founds its cluster at the latest level. All its servers are new, and the backup is unchanged, so the earlier version can still restore it. A gateway may be of the earlier version, and goes on relaying until it is upgraded.
- **Rejected:** A step in the runbook that kept devices away until `finish-upgrade`. It worked, but only for those who read it. Making the rows wait at level 6 is not enough, since the next owner would not know of the doubt.
- **Test:** `TestStoredBackupsAreRestored` in internal/server requires the level, and `TestACancelledCutIsHeldAfterABackupOfLevel6IsRestored` in internal/decide/owner the held rows
