# Three devices with no clock let plans be booked on clocks that are ahead
- **Status:** open (it took one such device, and now takes three)
- **Found by:** `TestUnwitnessedClocks`
- **How it showed:** All servers restart on clocks that are ahead, and only devices with no clock get through. Withdrawals are then booked on that time, also for silent homes whose clocks are right, which would be freed together.
- **Cause:** A fleet in which no device has a clock must go on, and looks the same.
- **Fix:** None yet. A cancel is dated again, but withdrawals would have to keep the minutes that only the clocks have ended.
- **Test:** `TestThreeDevicesWithNoClockStillVouchForAWrongTime` in internal/cluster/timekeeper, expected to fail
