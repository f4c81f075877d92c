# A timed hold that cannot be reached can take a room under 12 °C

- **Status:** open
- **Found by:** the design of [the bridge](../the-bridge.md#the-lowest-floor)
- **How it showed:** A resident turned down to 13 °C in a hold of 1.5 °C, while the cloud was down. An hour later the setpoint was still 11.5 °C.
- **Cause:** A hold is an offset, and the thermostat knows no floor. Only the bridge removes it, which needs the bridge, the cloud and the link. The deepest hold is too deep from 15.4 °C down.
- **Fix:** None. An absolute setpoint would keep this floor, but would pass the comfort floor of a resident whose schedule turns up. It needs a thermostat that takes an offset with a lower bound.
- **Test:** `TestAHoldStillGoesUnderTheLowestFloorWhileItsCloudIsDown` in internal/bridge/account expects the fault
