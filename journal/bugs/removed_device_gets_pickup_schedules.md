# A removed device was sent new pickup schedules

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two removed thermostats were held for 42 minutes of the hour after an outage.
- **Cause:** The planner was told of a home's standing, but not of a device's.
- **Fix:** A device that is leaving is fixed for every planner, and replicas refuse it a schedule.
- **Test:** `TestARemovedDeviceGetsNoNewSchedule` in internal/decide/owner
