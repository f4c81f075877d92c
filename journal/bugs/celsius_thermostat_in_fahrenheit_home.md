# A Celsius thermostat in a Fahrenheit home was held too low
- **Status:** fixed
- **Found by:** reading the driver against its source
- **How it showed:** To hold at 18.2 °C the hub sent 65 °F. A thermostat of whole degrees Celsius took 18, so its room could fall up to 0.5 °C below its floor.
- **Cause:** Home Assistant converts an entity's temperatures but not its step, and does not say what its unit is.
- **Fix:** The hub stores each setpoint for which the device took another, and passes over it. A fall to the nearest half degree does not show in whole degrees Fahrenheit, so the setpoint is also chosen to be safe if there is one. [The options](../trying-the-hub.md#rounding).
- **Test:** `TestAThermostatThatRoundsKeepsItsFloorAndItsResidentsSetting` in internal/hub/steward
