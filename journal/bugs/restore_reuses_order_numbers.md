# A restore gave out orders' numbers again

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** Ending a lost order by its number ended another operator's.
- **Cause:** Only events' numbers were skipped on going back in history.
- **Fix:** Orders' numbers are skipped too.
- **Test:** `TestARestoreNamesTheOrdersThatItBringsBackAndReusesNoNumber` in internal/state/control
