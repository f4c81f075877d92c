# Timed holds were planned for homes that the manual said not to enrol

- **Status:** fixed
- **Found by:** the review of b74b1ce9, by reading
- **How it showed:** The manual rules out homes that are ever set under 15.4 °C. But one with a schedule down to 13.8 °C got a hold that made 13.5, with nothing to spare if its resident went lower [while it was out of reach](unreachable_hold_passes_lowest_floor.md).
- **Cause:** The schedule only bounded the depth, and the rest was left to whoever enrols.
- **Fix:** No hold is planned for a thermostat whose setpoint, or the lowest in its schedule, is under 15.4 °C.
- **Cost:** Those homes give nothing.
- **Test:** `TestNoHoldIsPlannedForAThermostatThatIsEverSetTooLowForTheDeepest` in internal/decide/planner
