# A shed lifted a call's rebound ceiling
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call that its ceiling of 80% refused was admitted whole beside a shed, and the feeder recovered at 98%.
- **Cause:** The ceiling was that of the order which ended last, and a shed's is 100. An earlier promise also made the sizing overrule the guards for the new call.
- **Fix:** The lowest ceiling of the events in recovery applies, and a shed has none. The sizing of a new call no longer passes the guards for the sake of an earlier promise.
- **Test:** `TestNoOtherOrderLiftsACeiling` in internal/decide/planner/offer_test.go
