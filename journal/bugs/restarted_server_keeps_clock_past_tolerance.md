# A server that restarts can keep a clock that is further off than the tolerance

- **Status:** open
- **Found by:** seed 63100061 of `TestClocks`
- **How it showed:** One server ran 3.2 s ahead after a restart, and was sure of the time, against a tolerance of 2 s. The judge found 9 kW granted with no headroom in the last second of a minute. That the one caused the other is from reading.
- **Cause:** `trim` takes the server's own clock if it is within the tolerance of a peer's time plus half the round trip, and then counts it as exact. A simulation's speed stretches the round trip.
- **Tried:** Nothing yet.
- **Test:** `TestAServerThatStartsOverASlowLinkStillKeepsAClockPastTheTolerance` in internal/cluster/timekeeper expects it
