# Under protection in deep cold, `at_risk` can stand though the turns are planned again

- **Status:** open
- **Found by:** the test of [an earlier mend](seen_under_protection.md), after a change to the forecast's `sag` was undone
- **How it shows:** At -24 °C, one of 20 transformers showed `at_risk` for over 25 minutes on 14 seeds of 40, and for up to 110.
- **Cause:** Mostly, new pickup schedules were booked on a forecast that left out the room which batteries made. And a heat pump that was near to needing its strips had its street's schedules renewed at every other look. On seed 14, a quarter hour is given up, and one heater keeps its old turn there because its new plan does not fit.
- **Fix:** Partly. Such a booking keeps the supply, and a finding about strips lasts 12 hours. Three seeds of the 40 are left, at 50, 60 and 70 minutes, by 0.1, 0.4 and 2.4 kW at their ends.
- **Test:** `TestNewSchedulesLeaveTurnsTheRoomThatBatteriesMake` in internal/decide/owner. `TestTurnsThatHaveLostTheirRoomArePlannedAgain` in internal/verify/sim/virtual holds every transformer to less than 90 minutes
