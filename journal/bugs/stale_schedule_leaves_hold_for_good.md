# A bridge's old state leaves a hold for good

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** Home Assistant showed Schedule at 21 °C for 90 seconds in a cut, and then the true Manual at 19 °C. That stayed as the resident's.
- **Cause:** The hold was forgotten as soon as Schedule showed.
- **Fix:** It is kept for 15 minutes more. A resident who resumes their schedule, and within that time sets just the held setpoint, is overruled once.
- **Test:** `TestAScheduleThatWasOnlyShownLeavesNoHold` in internal/hub/steward
