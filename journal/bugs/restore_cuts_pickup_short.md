# A restore ended a pickup's schedules within minutes

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa, as a lead
- **How it showed:** Plans took over well before the hour that a feeder needs.
- **Cause:** The start of the outage was lost, so it passed for a flicker.
- **Fix:** From format 6, such an outage is a flicker only if the homes are warm.
- **Test:** `TestARestoreInAPickupLeavesItsFirstHour` in internal/decide/owner
