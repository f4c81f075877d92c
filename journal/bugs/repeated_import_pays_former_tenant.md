# An import that was repeated after a restore paid the former tenant

- **Status:** fixed
- **Found by:** a test of restores
- **How it showed:** The new account was paid only from the repeat, and the old one for an event in between.
- **Cause:** A row with no `account_from` applies as of its import, whose first date the restore had lost.
- **Fix:** Nothing can bring that date back, so the row reads two ways. For a day after a restore, it needs its date or confirming if a cut has begun since the backup.
- **Test:** `TestAfterARestoreAChangeOfAccountNeedsItsDate` in internal/state/control
