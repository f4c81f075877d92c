# A call just after a new limit was admitted as if each feeder had all of it

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two feeders under one limit promised 1.04 kW a home. Five minutes later, they promised 0.33.
- **Cause:** Until a limit is divided, each feeder partition is bound only by the whole of it.
- **Fix:** A call waits for the division, for up to ten seconds. After five, partitions that have not answered get shares by their nameplates. An emergency cut does not wait, and a preview in those seconds can still be too high.
- **Test:** `TestACallThatFollowsANewLimitAtOnceKeepsToItsShares` in internal/verify/sim/virtual
