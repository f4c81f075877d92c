# A pickup schedule kept the old comfort floor

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After an outage, ten homes were held at down to 19.0 °C under a floor of 20.2.
- **Cause:** `TooDeep` read only caps, and the protector kept the floors of the day before.
- **Fix:** One set of functions in state/shard/holds.go says how a plan can hold its device, and counts schedules. Floors are read afresh at each look.
- **Test:** `TestATighterFloorReachesAScheduleEvenInAFreeze` in internal/decide/owner
