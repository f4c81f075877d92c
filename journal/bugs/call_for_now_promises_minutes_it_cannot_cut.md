# A call for the next minute was promised minutes that no plan could change
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 200 kW were admitted for each of four minutes, and the first two gave nothing.
- **Cause:** The simulation begins three minutes ahead, and its result was promised from the start.
- **Fix:** A promise is entered only from three minutes ahead, by every replica, and the control group shows 0 kW until then. Sheds and extensions take the same path.
- **Test:** `TestNothingIsPromisedForMinutesThatNoPlanCanReach` in internal/state/control/promise_test.go
