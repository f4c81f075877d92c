# An extension's promise could be made again to another event

- **Status:** fixed
- **Found by:** seed 52 of `TestRushedOrders`
- **How it showed:** For some minutes three events had 22.3 kW, from homes that have 19.7.
- **Cause:** A step counts what is promised in its first minute, and steps were divided only at an event's last extension. An earlier extension had raised a promise from nothing, two minutes into another event's last step.
- **Fix:** Steps are divided wherever a promise rises.
- **Test:** `TestAPromiseThatBeginsInACallsLastMinutesIsNotMadeAgain` in internal/decide/planner
