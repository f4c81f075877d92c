# A Celsius thermostat in a Fahrenheit home can be held too low

Open. Test: `TestACelsiusThermostatInAFahrenheitHomeRoundsDown` in `internal/hub/homeassistant`.

Home Assistant converts a climate entity's temperatures to the installation's unit, but passes `target_temp_step` on in the entity's own.
Its REST API does not say which unit that is. So in Fahrenheit the hub takes a step of 1 for 1 °F, when it may be 1 °C.

To hold at 18.2 °C the hub sends 65 °F, which is 18.33 °C. A thermostat of whole degrees Celsius takes 18. The hub accepts that as a rounded copy of its order.
The setpoint has no margin beyond half a deadband, so the bottom of the swing is below the floor by the rounding: up to 0.5 °C, or 0.25 °C with half degrees.
These figures are arithmetic. No device was tried.

A likely mend is in `steward/dial.go`, for every driver: when a held setpoint comes back lower than it was sent, send one a step higher.
Guessing the unit from the step would cost depth in every home whose thermostat really is in Fahrenheit.
