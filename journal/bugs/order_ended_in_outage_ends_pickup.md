# An order that was ended late in an outage ended the pickup

- **Status:** fixed
- **Found by:** the independent test of the core at 89d4a574
- **How it showed:** An order was ended ten minutes before power returned. 20 of 20 heaters began their schedules and dropped them as they reconnected: 76 kW on a limit of 68, for 39 of 44 minutes.
- **Cause:** The planner spared devices that were known to be in a pickup, but not silent ones.
- **Fix:** A silent device's plan keeps its schedule and ends only its standby, by [the rule](call_as_power_fails_ends_pickup.md).
- **Test:** `TestOnlyAnExclusionEndsAPickupWithNoRoom`, in internal/decide/owner.
