# A hub that restarted in a change of units lost the resident's setting

- **Status:** fixed
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** A thermostat was held at 19 °C from 21. Home Assistant was switched to °F, and the hub restarted before the entity was converted. It reported an override, and left 66 °F.
- **Cause:** The driver told an entity's unit by its last state, which was only in memory. With none it took the system's.
- **Fix:** The driver is told the range of settings that the hub had stored, and reads the entity in the unit that gives that range.
- **Cost:** None. An entity with no `max_temp`, which Home Assistant gives every thermostat and water heater, is still read in the system's unit.
- **Test:** `TestARestartInAChangeOfUnitsMovesNoTemperature` in internal/hub/homeassistant
