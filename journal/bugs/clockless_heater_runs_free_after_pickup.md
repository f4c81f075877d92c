# A heater with no clock heated freely once its pickup ended

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter -seed 1`, as breaks of plan order in two runs
- **How it showed:** A pickup of 75 minutes ended 20 minutes before its device learnt the time. It drew 3 kW under a cap of 0 on a protected transformer. The other run named the same device and minute, but its history was not examined.
- **Cause:** The end of a pickup ended the no-clock rule too, though that had 13 hours to run.
- **Fix:** The heater goes on with its pickup's turns for the rest of the no-clock rule. A cold home also heats between them, without strips, until it is at its setpoint. On three seeds of `pickup-no-servers`, the time over the limit fell from 3.0 to 5.5% of the unprotected time to 1.2 to 2.0%. At most 3.3% of homes were cold, against 3.2%. Devices need the new code; older ones behave as before.
  Tried first: the fallback's own turns. They do not fit between neighbours', and left 58% of homes cold.
  It costs something where cars queue: 48 such streets were over for 390 minutes, against 225 without it.
- **Test:** `TestAHeaterWithNoClockStillTakesTurnsAfterItsPickup` in device
