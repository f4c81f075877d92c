# A booked vacation let a hold pass the lowest floor

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Holds were written over vacations at 12.5 °C, and made 10.6 °C while the cloud was down.
- **Cause:** Only the weekly schedule counted towards a thermostat's lowest setpoint.
- **Fix:** So does any event of the resident's that begins within a day, or that a stored hold would meet.
- **Cost:** None.
- **Test:** `TestNoHoldIsPlannedThatWouldDoNothingOrTooMuch` in internal/bridge/ecobee
