# A hub moved a resident's own setpoint
- **Status:** fixed
- **Found by:** the steward on simulated homes
- **How it showed:** The heat stayed off in overrides, 70 times in a night on about 1,100 homes.
- **Cause:** Any order that came back within 0.3 °C of the resident's setting was taken for that setting. A step to 21.0 so replaced a resident's 21.2 for good.
- **Fix:** Only an order for the resident's setting gives the device back.
- **Test:** `TestAThermostatThatRoundsKeepsItsFloorAndItsResidentsSetting` in internal/hub/steward, with tenths
