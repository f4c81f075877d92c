# A change of Home Assistant's units lost the resident's setting

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A thermostat was held at 19 °C from 21 when Home Assistant was switched to °F. The hub reported an override, and left it at 66 °F.
- **Cause:** The driver kept the unit for a minute, and read 66 as Celsius. Even in the right unit, the rounding to 18.9 °C would have passed for the resident's change.
- **Fix:** The driver asks for the unit when temperatures jump, and before each order. It reads an entity in the new unit only once its figures have moved to that, since Home Assistant may convert it at its next update. The steward takes the first value in a new unit for the old setting, rounded.
- **Cost:** One more request for each order.
- **Test:** `TestAChangeOfUnitsMovesNoTemperature` in internal/hub/homeassistant, and `TestAChangeOfUnitsIsNoOverride` in internal/hub/steward
