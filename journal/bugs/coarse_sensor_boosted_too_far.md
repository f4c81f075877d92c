# A room with a coarse sensor is preheated too far

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms`, with `-kinds`
- **How it showed:** One room of about 12,000 was heated just over 1.5 °C above its setpoint, which breaks the promise of comfort. It got a boost of 0.79 °C, and the five others of its home 0.53.
- **Cause:** Not the sensor, though the error was just one of its steps. The thermostat's only stop before the call came in a silence of 16 minutes. It was on before and off after, so the reading with which it returned was taken for its crest.
  A gap was meant to show as the slip of the thermostat's shadow, but a house with a mirror runs no shadow.
- **Fix:** A stop shows the crest only if the report before it is at most 90 seconds older.
- **Test:** `TestAStopInASilenceDoesNotShowTheCrest` in internal/decide/forecast, and the scenario
