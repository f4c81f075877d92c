# Cars that were left for last made a peak before their deadline

- **Status:** fixed
- **Found by:** tracing drawn night 51
- **How it showed:** The feeder ran 13% under its no-event peak for seven hours, and reached 107.4% of it at 05:30.
- **Cause:** Homes were warm, so the recovery kept room in hand. Cars had no part in that choice. They were planned to be full just in time, and all had to run in the same last half hour.
- **Fix:** [Cars that will be hurried count](../what-a-recovery-looks-ahead-to.md). The same night reaches 97.7%.
- **Test:** `TestCarsThatWouldBeLeftForLastAreGivenTheRoom` in internal/verify/sim/virtual
