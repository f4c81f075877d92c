# Trying the hub

The [hub](a-hub-in-the-home.md) had been tested only as it was written, one device to a hub, and its fleet figures came from a copy of its rules.

## Rounding

A thermostat may take another setpoint than it was sent. The hub must tell that from a resident, and must not end up under the floor.

| Rule | Result |
|---|---|
| Guess the unit from the step | Costs depth in every home whose thermostat really is in Fahrenheit. Not built |
| Send a step more when an order comes back low | Forgets by the next hold, and does nothing for boosts. Not built |
| **Store the setpoints that the device lacks, and leave them out of its scale** | One rule for holds, boosts, steps and tanks. The first such order stands for ten seconds, or for as long as a bridge echoes it |

A test of 550 thermostats, setpoints and floors then showed three more things.

- 63 °F becomes 17.0 °C on half degrees, which is shown as 63 °F again. Nothing can be learned from that, so a hold is chosen to be safe in either unit.
- A bridge that polls shows the order for a minute, and the rounding after it. That looked like a resident, whose own setting was then lost. For five minutes, a change to the order's nearest whole degree Celsius is a rounding.
  A first try took any small fall for one, which would have fought a resident who turned the heat down, and missed roundings upwards.
- 17.5 and 18 °C are both 64 °F, as 22.5 and 23 may both be 73. A resident who had the lower gets the higher back. The API gives nothing to tell them apart.
