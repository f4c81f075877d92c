# A cancel in a cut's first minute made a new peak

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 712 kW against 440 with no event.
- **Cause:** Homes that owed nothing were all freed at once, and all called for heat.
- **Fix:** Held homes are freed under the feeder's ceiling, by what their temperatures say they will draw.
- **Test:** `TestWithdrawalsMakeNoNewPeakOnTheFeeder` in internal/decide/owner
