# Cancelling again after a restore erases earned pay

- **Status:** fixed
- **Found by:** the independent test of the fix for a late restore
- **How it showed:** A cut had been cancelled after 100 of 120 minutes, with 60 kWh given. After a late restore and the runbook's second cancel, nothing was paid.
- **Cause:** Any cancel after the end was taken to say that the cut had never begun.
- **Fix:** Only shortening it to nothing says that.
- **Test:** `TestAtLevel6OnlyShorteningItToNothingAfterItsEndDeniesASuspendedCut` in control
