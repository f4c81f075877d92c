# A change of account kept a wrong time's date

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An account was imported on clocks that were a day ahead. A cut an hour after they were mended paid the former account.
- **Cause:** Nothing dated a change of account again.
- **Fix:** At format 6 a change with no given date is marked, and a sweep brings it back to the present if it lies ahead. So it applies from when the time is found, which is as late as it can have been made. A date from clocks that were behind stays; an import with `account_from` corrects it.
- **Test:** `TestAnAccountThatWasImportedOnClocksAheadAppliesOnceTheTimeIsFound` in internal/state/control
