# Thermostats that restart by their setpoint are overpaid after a flicker

- **Status:** fixed
- **Found by:** the review of 1dd69348. It is as bad at 48357e75.
- **How it shows:** Thermostats lose their call in a flicker, and then heat if the room is below the setpoint. A cut an hour later is promised 126 kW, gives 83 to 92, and is paid 123 to 144.
- **Cause:** The twin knew two kinds of thermostat. This third kind has an echo in another phase.
- **Fix:** While a home is free, its twin is put where the home is seen to be, whatever its kind. The same trial is promised 107 kW, gives 133 and is paid 133. See [the echo, from the home itself](../the-echo-from-the-home-itself.md).
- **Test:** `TestACutAfterAFlickerHasATrueBaselineHoweverThermostatsCameBack` in internal/decide/forecast
