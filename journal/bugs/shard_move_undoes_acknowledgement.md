# A change of owner ended an alarm, and raised it again unacknowledged

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a move, `device_forgot` was absent for five minutes, and returned as new. `overload` was lost once in three changes.
- **Cause:** A new owner takes minutes to find these, and not finding one counted as its end.
- **Fix:** At format 6, before a device's alarm or an overload ends, the owners are asked whether they have seen it end. An overload can thus be shown up to 15 minutes too long after a change of owner.
- **Test:** `TestADevicesAlarmLastsThroughAChangeOfOwnerUntilItIsMended` and `TestANewOwnerWatchesAQuarterHourBeforeItEndsAnOverload` in internal/decide/owner
