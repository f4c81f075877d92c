# Homes that had missed a cancel made a new peak on their return

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 760 kW against 440.
- **Cause:** The feeder's ceiling bound only plans whose event still had a cut.
- **Fix:** It binds every held home that is not excluded.
- **Test:** `TestWithdrawalsMakeNoNewPeakOnTheFeeder`, `TestHomeThatMissedACancelIsNotOutstandingOnceItRecovers` in internal/decide/owner
