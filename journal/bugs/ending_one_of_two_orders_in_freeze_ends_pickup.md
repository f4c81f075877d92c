# Ending one of two orders in a freeze ended the pickup

- **Status:** fixed
- **Found by:** the independent test of the core at 89d4a574
- **How it showed:** A standing order was ended in a freeze, five minutes after an outage, while a timed order still stood. 20 of 20 cold heaters were freed together: 76 kW on a limit of 68, for 42 of 49 minutes.
- **Cause:** Where it could make no new schedule, the planner removed one that stood by too long. The same happened with no freeze after a failover, and to heat pumps that came to need their strips.
- **Fix:** The planner shortens the standby of the schedule that the device has, and plans take over from it as from any other. See also [the rule](call_as_power_fails_ends_pickup.md).
- **Test:** `TestOnlyAnExclusionEndsAPickupWithNoRoom`, `TestAShorterOrderKeepsItsSchedulesInAFreeze` and `TestHeatersThatComeToNeedTheirStripsAreNotFreedTogether`, in internal/decide/owner.
