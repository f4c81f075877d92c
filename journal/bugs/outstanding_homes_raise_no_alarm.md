# Homes that take turns after a cancel in preheating raise no alarm

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** 48 or more of 60 homes in touch were outstanding for 45 minutes. The manual promises `not_in_force` after five.
- **Cause:** They are never counted as overdue, since [their turns](cancel_before_start_holds_homes_longer.md) are planned. Nor were homes that [overstay an ended order](ended_order_holds_cars_all_night.md).
- **Fix:** The alarm goes by the same marks as the count, and the owner dates each. It is a warning while every wait on the transformer is planned, and critical otherwise. So a cancel in preheating now raises a warning on most of its transformers, for some hours.
- **Test:** `TestHomesThatTakeTurnsAfterACancelRaiseTheAlarmInFiveMinutes`, `TestHomesThatOverstayAnEndedOrderRaiseTheAlarm` and `TestADeviceThatTakesNoPlanIsNotLostAmongHomesThatTakeTurns` in internal/decide/owner. `TestPreheatedHomesLeaveACancelledEventWithNoPeakAndNoCold` forbade the alarm that is promised, and now forbids a critical one
