# In its first hour a simulated cluster takes any restart's time as proven
- **Status:** open (reproduced, and left)
- **Found by:** an outside check of 46ec69a
- **How it showed:** Nothing is unproven after all servers restart, whatever their clocks say. A cluster on the real clock is not affected.
- **Cause:** The log's first time is that at which the simulated clock stands, which maps to no moment on the machines.
- **Fix:** None yet. The clock's origin could serve as that moment. Every short rehearsal with a full restart would then wait for devices, as a real cluster does.
- **Test:** `TestASimulationsFirstHourStillProvesAnyRestart` in internal/cluster/timekeeper, expected to fail
