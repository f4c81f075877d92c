# A stopped backup blocked the next

- **Status:** fixed
- **Found by:** the independent test of the operator's tools at 89d4a574
- **How it showed:** After a stop in mid-backup, backups failed for six hours on a volume of the advised size.
- **Cause:** The unfinished file was spared even when the volume was full.
- **Fix:** A full volume loses earlier unfinished files at once.
- **Test:** `TestOnlyAFullShelfIsPrunedFirstAndOnlyToItsPolicy` in internal/cluster/backup
