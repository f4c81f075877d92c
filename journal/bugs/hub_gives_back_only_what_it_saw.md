# A hub gives back only the setpoint that it saw

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** A thermostat at 22.5 °C that is shown in Fahrenheit gets 23 °C back. One that takes an order as a manual hold keeps its schedule off.
- **Cause:** Both are shown as 73 °F. The hub ordered only setpoints.
- **Fix:** In part. If an order moves a thermostat from a mode or preset that names a schedule to one that names a hold, the hub stores that. It resumes the schedule when the plan frees the device or the hub stops. This was tried only on modelled thermostats, and not through Zigbee2MQTT. A schedule stays off where the thermostat shows no such change, or names the schedule's present period, such as Sleep: to choose that again could keep a home cold. Nothing that the hub reads tells the two temperatures apart, and to send the lower would leave the other homes colder.
- **Test:** `TestAScheduleThatAnOrderEndsIsResumed` in internal/hub/steward. `TestNoOtherPresetIsChosenForAResident` and `TestOnlyTheSetpointThatWasShownIsGivenBack` show what is left
