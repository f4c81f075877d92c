# On untidy grids and in the coldest week, several seeds fail a guard

- **Status:** open
- **Found by:** [five seeds of each scenario](../../docs/performance.md#firm-kw), at ec0fb001
- **How it shows:** `untidy` failed `added_overload` on two seeds and `feeder_rebound` on one. `cold-week` failed `reported` on three and `added_overload` on one. `notice-and-export` failed `feeder_rebound` once.
  On feeders too small for the guards, `two-peaks` has rebounded to 115%, and a peak that was booked the day before has had a firm cut of three quarters of its promise.
- **At 42b72631:** Of seeds 8401 to 8405 and 9801 to 9805, `untidy` fails a guard on four, and `cold-week` on five.
- **Drawn nights:** Night 5011, with five homes to a transformer, [overloads 25 of 1,040](../what-a-recovery-looks-ahead-to.md#what-binds-now). With version 0.8, [calm night 31027](../the-last-check.md#nights-that-failed) overloaded 39 of 948, and the rough night 32011 started compressors 1.51 times for each hour under a plan.
- **Cause:** Not traced. In `untidy`, [a late recovery's smaller reserve](../room-in-a-recovery.md) is the first suspect.
- **Test:** `TestAnUntidyGridStillComesNearItsGuards` in internal/verify/sim/virtual, which is expected to fail
