# The tests of upgrades and restores took a reassessment for a lost figure

- **Status:** fixed
- **Found by:** `TestABackupOfAnEarlierReleaseIsRestored`, on a busy machine
- **How it showed:** A running event's expected kW was 4 before the backup, and 0 after the restore.
- **Cause:** The test was wrong. Its devices draw no less in a cut, so the dispatcher rightly finds the event short in its tenth minute. b74b1ce9 does so with no restore. The test reads the event in its seventh minute, which at 60 times real speed left it 3 s to take the backup. A pause of 5 s gave the same failure.
- **Fix:** An event's shortfall and expected kW may differ only if the record has the dispatcher's later reassessment, with the same figures and causes. Otherwise they must be as they were.
- **Cost:** None.
- **Test:** `expectKept` in internal/server/upgrade_test.go
