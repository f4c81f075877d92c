# A cancel in preheating between two other cuts makes a new peak

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** With an earlier cut that day and another booked for the next, a cancel in preheating took the feeder to 121 to 134% of its no-event peak. Nothing showed as outstanding. 1dd69348 does the same.
- **Cause:** Not traced. [The fix for an earlier cut alone](cancel_after_earlier_cut_makes_new_peak.md) leaves its order with the planner. With a cut still ahead, its due time may free the homes.
- **Fix:** None was tried.
- **Test:** `TestACancelBetweenTwoCutsStillMakesANewPeak` in internal/verify/sim/virtual, which is expected to fail
