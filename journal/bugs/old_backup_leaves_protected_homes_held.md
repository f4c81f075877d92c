# After a backup of format 4 was restored, protecting plans could not be withdrawn

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Unenrolled homes stayed held for over seven hours.
- **Cause:** Format 4 refuses a plan with no restart slot, and a withdrawal copied the lack of one.
- **Fix:** Such a backup is raised to level 6 as it is restored.
- **Test:** `TestStoredBackupsAreRestored` and `TestABackupOfAnEarlierReleaseIsRestored` in internal/server, and `TestProtectingPlansAreWithdrawnAfterABackupFromBeforeTheirOrderIsRestored` in internal/decide/owner
