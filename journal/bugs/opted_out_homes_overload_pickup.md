# Pickup schedules counted on homes that had opted out

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With 8 of 20 homes opted out, a transformer carried 55.2 kW on 53 after an outage.
- **Cause:** Sharing the room and handing out schedules each had a test of their own for who takes part.
- **Fix:** Both ask `Home.StandsByUntil`.
- **Test:** `TestSchedulesLeaveRoomForEveryHomeThatHasNone` in internal/decide/owner
