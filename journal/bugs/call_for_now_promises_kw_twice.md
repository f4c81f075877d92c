# A call for the next minute was promised kW that another event had
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 437 kW were promised for two minutes, of homes that draw 242.
- **Cause:** The simulation begins three minutes ahead, and its result was promised from the start.
- **Fix:** A promise is entered only from three minutes ahead, by every replica, and the control group shows 0 kW until then.
- **Test:** `TestNothingIsPromisedForMinutesThatNoPlanCanReach` in internal/state/control/promise_test.go
