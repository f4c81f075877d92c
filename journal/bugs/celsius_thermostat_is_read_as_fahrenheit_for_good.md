# A hub read a °C thermostat as °F for good

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** Home Assistant went from °F to °C while the hub was stopped. A floor heater that can be set to 60 °C then had its room of 21 °C reported as -6.1, after every restart, and got no order in a cut. No release had this.
- **Cause:** A highest setting over 45 was taken as proof that the entity was still in °F.
- **Fix:** No threshold is left. The hub stores the lowest and highest setting. It departs from the system's unit only if both, read in the other unit, are those that it stored.
- **Cost:** An entity whose range changes in the same stop as the units is read in the system's unit, even before it has been converted.
- **Test:** `TestARestartInAChangeOfUnitsMovesNoTemperature` and `TestARangeThatChangedWhileTheHubWasStoppedIsNoChangeOfUnits` in internal/hub/homeassistant; `TestADialsRangeOutlastsACrash` in internal/hub/steward
