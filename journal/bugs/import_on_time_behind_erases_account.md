# An import on a time that was set back erases a later account

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** A home's second account had earned 3.24. The time was set 14 hours back, a third account was imported with no date, and the time was put right. The first account was then paid, and the second not.
- **Cause:** `formerAfter` drops every tenancy after the doubted minute, and dating the change again cannot bring them back.
- **Fix:** A home's changes are kept in the order in which they were made, and the last that has taken effect decides. A doubted date from the clock erases no change of another minute, and a given date erases none whose date is in doubt. If the timers are lost before the time is put right, the wrong date stays, and an import with `account_from` then brings the account back.
- **Test:** `TestAnImportOnATimeThatWasSetBackErasesNoAccount` and `TestADatedAccountErasesNoneThatWasImportedOnClocksAhead` in internal/state/control
