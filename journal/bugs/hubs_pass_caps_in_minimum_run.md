# Heat pumps behind hubs drew past their caps
- **Status:** fixed
- **Found by:** the steward on simulated homes
- **How it showed:** 3 kW were drawn under a cap of nothing, for up to five minutes, as plans took over from pickups.
- **Cause:** The thermostat keeps its own minimum run. The hub fitted that to the pickup, and not to the plan that would take over. It also called a device held in the rest of a floor run, and in a run that it found at its start.
- **Fix:** A run must fit the caps that will apply, from the take-over on. The other two are reported as a floor run and as normal running.
- **Test:** `TestNoRunStartsInAPickupThatThePlanTakingOverWouldEnd` and the two before it, in device/setback_test.go
