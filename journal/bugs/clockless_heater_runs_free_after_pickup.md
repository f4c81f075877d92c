# A heater with no clock heated freely once its pickup ended

- **Status:** open
- **Found by:** `go run ./acceptance -winter -seed 1`, as breaks of plan order in two runs
- **How it showed:** A pickup of 75 minutes ended 20 minutes before its device learnt the time. It drew 3 kW under a cap of 0 on a protected transformer. The other run named the same device and minute, but its history was not examined.
- **Cause:** The end of a pickup ended the no-clock rule too, though that had 13 hours to run.
- **Fix:** None. Going on with the rest of the fallback was tried, and `pickup-no-servers` then failed its guards. The fallback has too few turns to warm a cold home, so it needs turns that are planned for this case.
- **Test:** `TestAHeaterWithNoClockStillTakesTurnsAfterItsPickup` in device, which is expected to fail
