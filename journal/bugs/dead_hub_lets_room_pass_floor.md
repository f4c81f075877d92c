# Behind a dead hub, a weak heat pump's room passes its floor

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The room fell to 17.5 °C under a floor of 18.5.
- **Cause:** The held setpoint was half a degree above the floor, and strips start 1.5 °C below the setpoint.
- **Fix:** With strips, it is 1.5 °C above. That [costs kW](../strips-behind-a-dead-hub.md).
- **Test:** `TestEverySetBackIsSafeIfItIsTheLast` in device
