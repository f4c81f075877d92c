# A schedule that shows stale twice leaves the hub's setpoint

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** Home Assistant showed its old state for 75 s, twice, five seconds apart. The held 19 °C then stayed as the resident's.
- **Cause:** The first return used up the shelved hold, and the hub ordered 21 °C. The second stale state passed for the answer to that order, so the hold was not shelved again. This came with 008b97fa.
- **Fix:** Any return to the schedule that the hub did not ask for shelves the hold, unless the hub has [just ended it](resumed_schedule_revives_ended_hold.md) and has no cause to doubt that. The 15 minutes count from the first, so that a thermostat which returns to its schedule with its setpoint cannot overrule its resident for good. It can for those 15 minutes.
- **Test:** `TestAScheduleMayBeOnlyShownAgainAndAgain` and `TestAScheduleThatReturnsWithItsSetpointRenewsNoHold` in internal/hub/steward
