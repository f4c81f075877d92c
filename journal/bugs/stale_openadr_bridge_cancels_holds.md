# With OpenADR, a bridge that runs from a stale copy cancels newer holds

- **Status:** fixed
- **Found by:** the design of [the bridge](../the-bridge.md#the-drivers)
- **How it showed:** A server was started from a copy of `events.json` that was older than a hold. Its next list of events left that hold out.
- **Cause:** A client takes every event that is left out as cancelled, so those homes restart together, with no booking. The standard has no way to read holds back, and a copy cannot tell that it is stale.
- **Fix:** The dispatcher tells a bridge each thermostat's acknowledged hold. The server sends no list until it has heard that, after a start or a silence, nor while a hold that it has missed lasts.
- **Test:** `TestAServerFromAStaleCopyDistributesNothingUntilWhatItMissedIsOver` and `TestATwinThatTheClientTurnsToAsksTheDispatcherAgain` in internal/bridge/vtn
