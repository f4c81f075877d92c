# Preheating warmed rooms more than 1.5 °C above their setpoint

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `preheated-rooms` broke the promise eight times.
- **Cause:** The boost was sized by the zone's mean deadband. A room with a wider one, or whose sensor was stuck from the start, overshot it.
- **Fix:** Each room's boost is bounded by the highest that its own thermostat has been seen to heat it. Until it has been seen to stop, a wide deadband is supposed, and a room whose reading has never moved gets none. Firm kW went from 0.488 to 0.497 on `burlington-notice`, and from 0.684 to 0.683 on `deep-cold-notice` at a scale of 0.01, one seed each.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms` in internal/verify/sim/virtual
