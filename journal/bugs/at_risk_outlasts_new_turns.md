# Under protection in deep cold, `at_risk` could stand though the turns were planned again

- **Status:** fixed
- **Found by:** the test of [an earlier mend](seen_under_protection.md), after a change to the forecast's `sag` was undone
- **How it shows:** At -24 °C, one of 20 transformers showed `at_risk` for over 25 minutes on 14 seeds of 40, and for up to 110.
- **Cause:** Mostly, new pickup schedules were booked on a forecast that left out the room which batteries made. And a heat pump that was near to needing its strips had its street's schedules renewed at every other look. Last, where a quarter hour was given up, a heater's own old turn kept it from going free, and it was thought too cold to do without for one wave. That turn then held its neighbours off too.
- **Fix:** Such a booking keeps the supply, and a finding about strips lasts 12 hours. A home may do without one such turn for a wave. On 40 seeds, none then stood for over 25 minutes. A quarter hour that is given up has no turns, so it raises `beyond_protection` and not `at_risk`.
- **Test:** `TestNewSchedulesLeaveTurnsTheRoomThatBatteriesMake` in internal/decide/owner. `TestTurnsThatHaveLostTheirRoomArePlannedAgain` in internal/verify/sim/virtual holds every transformer to less than 40 minutes
