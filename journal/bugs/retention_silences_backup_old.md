# Retention ended the alarm of a cluster that had never been backed up

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `backup_old` came after two days and went after five.
- **Cause:** With no backup, the age was counted from the oldest action that was kept.
- **Fix:** The time of the first action is stored before retention drops any.
- **Test:** `TestRetentionDoesNotEndTheAlarmOfAClusterWithNoBackup` in internal/state/control
