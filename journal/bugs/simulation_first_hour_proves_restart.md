# In its first hour a simulated cluster took any restart's time as proven
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Nothing was unproven after all servers restarted, whatever their clocks said. A cluster on the real clock was not affected.
- **Cause:** The log's first time is that at which the simulated clock stands, which mapped to no moment on the machines.
- **Fix:** Once the clock runs, that moment is its origin. The cost: a rehearsal that restarts all servers with an event in its first 2 minutes now waits up to 30 seconds for devices, as later ones and real clusters do.
- **Test:** `TestASimulationsRestartIsUnprovenFromWhenItsClockRuns` in internal/cluster/timekeeper
