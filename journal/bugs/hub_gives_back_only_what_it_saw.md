# A hub gives back only the setpoint that it saw

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** A thermostat at 22.5 °C that is shown in Fahrenheit gets 23 °C back. One that takes an order as a manual hold keeps its schedule off.
- **Cause:** Both are shown as 73 °F. The hub orders only setpoints.
- **Fix:** None. Nothing that the hub reads tells the two values apart, and to send the lower would leave the other homes colder. Restoring a schedule was not tried: there was no thermostat with one to try it on, and a wrong preset could leave a home cold.
- **Test:** `TestOnlyTheSetpointThatWasShownIsGivenBack` in internal/hub/steward shows the first. The schedule has none
