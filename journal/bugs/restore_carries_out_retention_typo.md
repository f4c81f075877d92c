# A restore carried out a retention that had been taken back

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A backup was taken between a slip of `--retention-days 1` and its correction. Five hours after its restore the old record was erased.
- **Cause:** The restored state still had the waiting shortening, and its day had passed.
- **Fix:** A restore drops a waiting shortening, erases nothing for a day, and prints the retention.
- **Test:** `TestARestoreErasesNothingThatMayHaveBeenSparedSince` in internal/state/control
