# Servers that were short of CPU passed all their shards round

- **Status:** fixed
- **Found by:** five servers with 30,000 homes, on part of one processor during a call
- **How it showed:** Owners changed 171 to 823 times, and one server after another had all 32 shards. The call took 70 s, or was not decided in 150.
- **Cause:** Probes that had waited for a processor counted as a congested link. A congested server gave all its groups at once to whichever looked fit, and the takeovers made that one slow.
- **Fix:** A probe's time is allowed the waits for a processor at both ends. A slow server gives up one group at a time, and none while most servers are slow. See [steady under overload](../steady-under-overload.md).
- **Test:** `TestProbesThatWaitedForAProcessorSayNothingOfTheLink` in internal/cluster/replica/peer; `TestACongestedServerHandsItsGroupsOnOneAtATime` and `TestNoGroupMovesWhileMostServersAreSlow` in internal/verify/sim/cluster
