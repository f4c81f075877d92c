# Opt-outs for tomorrow ended a running pickup

- **Status:** fixed
- **Found by:** the independent test of the core at 89d4a574
- **How it showed:** 18 of 20 homes opted out of hours 20 hours ahead, while their schedules ran. All 18 were freed together: 73 kW on a limit of 68, for 42 of 49 minutes.
- **Cause:** Schedules stop standing by a day before an opt-out, and the planner did that by removing them.
- **Fix:** Only the standby ends, by [the rule](call_as_power_fails_ends_pickup.md). An opt-out that begins before the running schedule would end still ends it at once, since the link may be lost by then.
- **Test:** `TestOnlyAnExclusionEndsAPickupWithNoRoom`, in internal/decide/owner.
