# A flicker hours before a cut skews its pay

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** Three hours after a one-minute flicker, homes gave 78.8 kW. The promise was 38.9, and 49.0 was reported and paid.
- **Cause:** The twin took every thermostat to come back at rest. Those that keep their call have no such echo.
- **Fix:** A heater that was running when its power failed shows which kind it is, if its room is inside the deadband. The others follow a neighbour that has shown it. The answer is saved from format 6. The same trial now has 60 kW promised, 73.8 given and 68.9 paid. A first version wanted a report in the minute before the outage, and learned nothing where reports were three minutes apart.
- **Limit:** A home that is free after the flicker now needs no kind: see [the echo, from the home itself](../the-echo-from-the-home-itself.md). With sensors that read whole degrees, an hour's baseline can still be 25% out. Homes that are held from the flicker on are taken to come back as their neighbours did, or else at rest.
- **Also tried:** Learning from restarts with no power cut too. The changed forecast let a home fall to 18.91 °C, against a bound of 19, in one of the 20 cases of `TestAfterADeepDeratingHomesNeitherChillNorComeBackInStep`. Why the planner chilled it was not found. So only noted power cuts teach a kind.
- **Test:** `TestTheBaselineFollowsHowThermostatsComeBackFromAFlicker` in internal/decide/forecast
