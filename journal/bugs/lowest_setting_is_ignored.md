# Thermostats at their lowest allowed setting were promised

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** They gave nothing, and their 21 °C was shown as 22.9.
- **Cause:** The driver did not read `heatRangeLow`, and added the whole offset back to a setpoint that the thermostat had bounded.
- **Fix:** No hold is planned under that setting, and a setpoint that is at it is not raised.
- **Cost:** None.
- **Test:** `TestNoHoldIsPlannedThatWouldDoNothingOrTooMuch` in internal/bridge/ecobee
