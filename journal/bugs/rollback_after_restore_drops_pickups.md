# After a backup of format 4 is restored, a server that goes back to 982751f3 drops parts of logged plans

- **Status:** fixed
- **Found by:** [the design review](../design-review.md), from reading
- **How it showed:** It was never run on the old program. Devices send back plans with pickups and episodes, which were logged at format 4. 982751f3 knows neither, so its replica would have differed.
- **Cause:** A plan is stored in the devices' encoding, which no format level governs.
- **Fix:** [No cluster runs below level 6](../leaving-old-levels.md). An older backup is raised as it is restored, before any device is heard, and 982751f3 refuses the result.
- **Test:** `TestStoredBackupsAreRestored` and `TestABackupOfAnEarlierReleaseIsRestored` in internal/server
