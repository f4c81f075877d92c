# A timed thermostat that a new owner has not heard could be booked caps

- **Status:** fixed
- **Found by:** [the check from outside](../checking-from-outside.md), on real servers
- **How it showed:** All servers restarted, and a call came in the first seconds. One OpenADR thermostat of 80 was booked a plan with caps and no hold. The bridge declined it, so nothing unsafe followed, but the call had counted on a device that gave nothing.
- **Cause:** A device's abilities are saved with its model, every 15 minutes. For its first 15 seconds, a new owner counted on devices of which nothing was saved, and took them to follow caps. The test shows that with a thermostat that first reported after the last save. The real case was not traced so far.
- **Fix:** To the planner, a heater is silent until it has been heard, by any owner, or has acknowledged a plan.
- **Cost:** A call in a new owner's first seconds is promised nothing by heaters that first reported in the last 15 minutes, and not since.
- **Test:** `TestATimedThermostatThatANewOwnerHasNotHeardIsBookedNoCaps` in internal/decide/owner
