# Homes that returned with stale plans were told to heat in promised minutes
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Links were down from minute 5 to 14 of a cut, and it was extended in minute 10. Minutes 20 to 35 gave 35 to 152 of the 249 kW admitted. Cancelling another event during the outage did the same.
- **Cause:** The change ran a whole round while every device was silent. Nobody bid, so its bars let any bid win. Returning homes were replanned in local rounds against those bars, and nothing in a local round looked at the promise.
- **Fix:** In a promised step, a local round gives no heater more than its present plan does, and has no battery supply less (allocate/pledge.go). Homes that are excluded, doubted or nearing their floor are exempt. If that withholds anything, an urgent whole round follows within three minutes. That costs up to three whole rounds in ten minutes where there was one.
- **Test:** `TestHomesThatReturnWithStalePlansKeepThePromise` in internal/decide/planner/pledge_test.go. `TestAPromiseKeepsNoHeatFromAReturningHomeThatNeedsIt` checks the other side.
