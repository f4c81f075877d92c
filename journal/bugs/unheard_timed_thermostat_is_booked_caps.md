# A timed thermostat that a new owner has not heard can be booked caps

- **Status:** open
- **Found by:** [the check from outside](../checking-from-outside.md), on real servers
- **How it shows:** All servers restarted, and a call came in the first seconds. One OpenADR thermostat of 80 was booked a plan with caps and no hold. The bridge declined it, so nothing unsafe followed, but the call had counted on a device that gave nothing.
- **Cause:** A device's abilities are saved with its model, every 15 minutes. For its first 15 seconds, a new owner counts on devices of which nothing was saved, and takes them to follow caps. The test shows that with a thermostat that first reported after the last save. The real case was not traced so far.
- **Fix:** None was tried. A device that has declared no abilities could be left out until it is heard.
- **Test:** `TestATimedThermostatThatANewOwnerHasNotHeardIsStillBookedCaps` in internal/decide/owner is expected to fail
