# A flicker makes true watts count as overstated

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** After a flicker of a minute and a compressor rest of five, a cut was paid 73 to 86%, and sound devices were named `estimated_power`.
- **Cause:** The calibration left out the stops, which were reported late, and counted the restarts. It then compared readings from either side of the outage, in which the meter had not risen.
- **Fix:** A power cut breaks a transformer's run of comparable minutes, as a plan does, until its compressors have rested.
- **Cost:** A power cut, or one heater's restart, takes about 20 minutes of that transformer's evidence.
- **Test:** `TestAFlickerLeavesTheScaleOfWattsAlone` in internal/decide/forecast
