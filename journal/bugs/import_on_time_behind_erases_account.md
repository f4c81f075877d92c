# An import on a time that was set back erases a later account

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** A home's second account had earned 3.24. The time was set 14 hours back, a third account was imported with no date, and the time was put right. The first account was then paid, and the second not.
- **Cause:** `formerAfter` drops every tenancy after the doubted minute, and dating the change again cannot bring them back.
- **Fix:** None was tried.
- **Test:** knownbugs/pay/import_on_time_behind_erases_account.py, which is expected to fail
