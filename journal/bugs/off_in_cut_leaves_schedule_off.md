# Off in a cut leaves a thermostat's schedule off

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** A Zigbee thermostat was off for 30 seconds in a cut. It got 21 °C back, but stayed in Manual.
- **Cause:** The setpoint was given back while it was off, so the hold that owed the schedule never returned.
- **Fix:** The schedule is owed again when the mode returns, if the preset and the resident's setpoint are unchanged.
- **Test:** `TestAThermostatThatWasOffStillOwesTheSchedule` in internal/hub/steward
