# With OpenADR, a bridge that runs from a stale copy cancels newer holds

- **Status:** open
- **Found by:** the design of [the bridge](../the-bridge.md#the-drivers)
- **How it showed:** A server was started from a copy of `events.json` that was older than a hold. Its next list of events left that hold out.
- **Cause:** A client takes every event that is left out as cancelled, so those homes restart together, with no booking. The standard has no way to read holds back, and a copy cannot tell that it is stale.
- **Fix:** None yet. The dispatcher knows which version each thermostat has acknowledged. A bridge could send no list until it had heard that for every thermostat, and had found none newer than its own.
- **Test:** `TestAServerFromAStaleCopyStillLeavesNewerHoldsOut` in internal/bridge/vtn expects the fault
