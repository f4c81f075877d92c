# A cancel in a cut's first minute gave a report of megawatts
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A feeder of 20 homes showed a mean of 11,776 kW.
- **Cause:** The cut was left with no length, and its first minute was divided by that.
- **Fix:** A cut that has begun ends no sooner than its second minute.
- **Test:** `TestACutThatIsCancelledInItsFirstMinuteHasBegun` in internal/state/control/promise_test.go
