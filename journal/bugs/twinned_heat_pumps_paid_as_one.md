# Two sound heat pumps were paid as one

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Homes with two metered units on one thermostat gave 83 kWh, and were credited 36.
- **Cause:** Figures that agree were taken for one meter's, and the transformer's meter was not asked.
- **Fix:** The load that no device accounts for is regressed on the second unit's changes, in a history and live. If the transformer clearly carried both, each keeps its own figures. That needs a history of the transformer, or a meter that reads each minute. With neither, and while they read the same room, the second unit's kWh are [held until an operator rules](../rows-held-for-a-ruling.md).
- **Test:** `TestTheTransformerTellsTwoMetersFromOne` in internal/decide/forecast; `TestHeatPumpsThatMayHaveAMeterEachAreHeldForTheDifference` in internal/decide/owner
