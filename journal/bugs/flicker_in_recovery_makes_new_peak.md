# A flicker in a recovery makes a new peak

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** A power cut of one minute after a cut took 840 homes to 128% of their twins' peak, against 103% without it. The simulator's own homes did not show it.
- **Cause:** Not traced. Probably the forecast surge lifts the feeder's ceiling.
- **Fix:** None was tried.
- **Test:** knownbugs/plans/flicker_in_recovery_makes_new_peak.py, which is expected to fail
