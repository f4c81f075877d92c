# Homes behind hubs got turns that they could not use
- **Status:** fixed
- **Found by:** the steward on simulated homes
- **How it showed:** With inverters, recovery took 362 to 392 minutes. With baseboards, homes ended 0.34 to 0.37 °C below their twins.
- **Cause:** The planner gave part power, which no setpoint can keep to, and expected a held thermostat to call for heat as soon as it was let go.
- **Fix:** Such a heater gets whole turns, for which its hub starts it. Once freed, it is expected to wait for the bottom of its swing.
- **Test:** `TestAHeaterBehindAHubTakesWholeTurnsAndWaitsForItsOwnCall` in internal/decide/planner/resource
