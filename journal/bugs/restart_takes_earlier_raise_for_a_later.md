# After a restart, a raise from before the call counted as an answer to it

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Residents turn up 35 minutes before a call, and the only server restarts after it. Homes were cut by 1.35 kW each, and 0.72 was reported. With no restart: 0.84 and 0.83.
- **Cause:** The plans were committed, but the setpoints that they were made for had only been lent. The new owner took the older setpoints for those at the call.
- **Fix:** A booking that gives a first plan to a heater with an unsaved setpoint is followed by a lasting save. In a large shard, that waits until the plans have gone out.
- **Test:** `TestARestartLeavesACutAndItsReportAsTheyWere` in internal/verify/sim/virtual
