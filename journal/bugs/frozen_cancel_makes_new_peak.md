# A cancel in a freeze made a new peak if a later event stood

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 760 kW against 440.
- **Cause:** The feeder's ceiling bound only plans with no later cut.
- **Fix:** It binds every held home that is not excluded.
- **Test:** `TestWithdrawalsMakeNoNewPeakOnTheFeeder` in internal/decide/owner
