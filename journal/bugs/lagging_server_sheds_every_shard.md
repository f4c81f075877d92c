# A server that was behind in one group gave away all the others at once

- **Status:** fixed
- **Found by:** [the runs with six million devices](../six-million-devices.md)
- **How it showed:** In the simulation, a server that lacked one group's entries had handed on all three of its own within two seconds. Under load, such a burst of takeovers puts the next server behind.
- **Cause:** Being behind made a server unfit in the same way as a stalled disk.
- **Fix:** A server that is only behind hands on one group every three seconds, plus the leeway for a large fleet, and stops when it has caught up. One that stalls or is drained still hands on all at once. Whether this ends the cascade at six million devices was not measured.
- **Test:** `TestAServerThatIsOnlyBehindHandsItsGroupsOnOneAtATime` in internal/verify/sim/cluster
