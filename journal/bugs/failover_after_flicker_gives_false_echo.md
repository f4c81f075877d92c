# A failover just after a flicker halves a later cut, which is paid in full

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** 120 thermostats kept their call through a flicker, and the owner was killed two minutes later. A cut an hour later was promised 126 kW, gave 59 to 69, and was paid 138.
- **Cause:** The outage was saved, but not which heaters it had found running. The new owner learned no kept call, and gave every twin a false echo.
- **Fix:** From format 6, that is saved with the outage until the heater has shown its kind. A new owner also goes by a save from the five minutes before an outage. The same trial has 115 kW promised, 144 given and 142 paid.
- **Limit:** No kind is learned if the owner dies before it has saved the outage, or if none hears the heaters within 13 minutes. That matters only for homes that are held from then on. The others are followed as they are: see [the echo, from the home itself](../the-echo-from-the-home-itself.md).
- **Test:** `TestANewOwnerLearnsHowThermostatsComeBackFromAFlicker` in internal/decide/forecast
