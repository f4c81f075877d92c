# On untidy grids and in the coldest week, several seeds fail a guard

- **Status:** open
- **Found by:** [five seeds of each scenario](../../docs/performance.md#firm-kw), at ec0fb001
- **How it shows:** `untidy` failed `added_overload` on two seeds and `feeder_rebound` on one. `cold-week` failed `reported` on three and `added_overload` on one. `notice-and-export` failed `feeder_rebound` once.
  On feeders too small for the guards, `two-peaks` has rebounded to 115%, and a peak that was booked the day before has had a firm cut of three quarters of its promise.
- **Cause:** Not traced. In `untidy`, [a late recovery's smaller reserve](../room-in-a-recovery.md) is the first suspect.
- **Test:** None that is quick. Run those scenarios on seeds 8401 to 8405.
