# A cancelled event showed as ended while it held 196 homes off
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was cancelled 25 seconds into its cut.
- **Cause:** It was taken never to have begun, and only events with promises had their phase read from their plans.
- **Fix:** A cut that has begun ends no sooner than its second minute. Every event that was admitted is recovering while a plan of it may hold a home.
- **Test:** `TestACutThatIsCancelledInItsFirstMinuteHasBegun` in internal/state/control/promise_test.go
