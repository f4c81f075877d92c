# Homes that took others' places got no pickup schedule

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An hour after 20 homes had replaced 20 others, none had a schedule.
- **Cause:** Schedules were kept for a day while the limit and the count of devices stayed the same.
- **Fix:** They are worked out at every look. The old ones stay only if the same devices take them, they still give enough heat, and they still fit.
- **Test:** `TestHomesThatTakeOthersPlacesGetSchedules` in internal/decide/owner
