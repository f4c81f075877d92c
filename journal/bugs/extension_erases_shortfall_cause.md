# An extension changed a shortfall's cause to `forecast`
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The cause had been medical exclusions.
- **Cause:** It overwrote the resources that the promise rested on with today's.
- **Fix:** The greater of the two is kept.
- **Test:** `TestAShortfallOutlastsChangesToTheCut` in internal/state/control/promise_test.go
