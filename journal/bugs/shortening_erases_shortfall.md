# A shortening erased a shortfall that still applied
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `expected_kw` went from 40 back to 90.
- **Cause:** Only the worst minute was kept, and the shortfall went with it.
- **Fix:** What is missing is kept for every minute. In the last 18 minutes a large new loss is told too.
- **Test:** `TestAShortfallOutlastsChangesToTheCut` in internal/state/control/promise_test.go
