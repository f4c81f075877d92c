# Two outputs had the wrong time zone

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `cluster show` gave the last backup in UTC, and the record's CSV had local times in its descriptions.
- **Cause:** The one never read the zone, and the other reworded what was stored.
- **Fix:** The command reads the zone, and the CSV has the text as it is stored.
- **Test:** `TestTheLastBackupIsInTheClustersZone` in internal/operate/cli/repeat_test.go, and `TestFromLoadingAFleetToSettlement`
