# A flicker hours before a cut skews its pay

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** Three hours after a one-minute flicker, homes gave 78.8 kW. The promise was 38.9, and 49.0 was reported and paid.
- **Cause:** The twin took every thermostat to come back at rest. Those that keep their call have no such echo.
- **Fix:** A heater that was running when its power failed shows which kind it is, if its room is inside the deadband. The others follow a neighbour that has shown it. The answer is saved from format 6. The same trial now has 60 kW promised, 73.8 given and 68.9 paid. A first version wanted a report in the minute before the outage, and learned nothing where reports were three minutes apart.
- **Limit:** A home that is free after the flicker now needs no kind: see [the echo, from the home itself](../the-echo-from-the-home-itself.md). Homes that are held from the flicker on are taken to come back as their neighbours did, or else at rest.
- **Whole degrees:** With 300 such homes, the two hours of a cut had baselines of 0.75 and 0.86 of the truth if it began 30 minutes after the flicker, and 0.84 and 1.29 after 60. That was put down to the sensors, and was not their doing: dead reckoning had each room within 0.02 °C.
  A power cut emptied the audit's diaries. From a quarter hour of rooms that all cooled in step, it then found weather so warm that normal draws fell to 27% of the truth. Diaries now outlast a power cut of up to 30 minutes, and those baselines are 0.90 and 1.02, and 0.92 and 1.10. With no flicker they are within 9%.
  Keeping diaries through 90 minutes helped whole degrees, and put one hour of half degrees at 0.61 for 1.21, so they still begin afresh then. A narrower spread of the twin's phases changed nothing.
- **Also tried:** Learning from restarts with no power cut too. The changed forecast let a home fall to 18.91 °C, against a bound of 19, in one of the 20 cases of `TestAfterADeepDeratingHomesNeitherChillNorComeBackInStep`. Why the planner chilled it was not found. So only noted power cuts teach a kind.
- **Test:** `TestTheBaselineFollowsHowThermostatsComeBackFromAFlicker` in internal/decide/forecast, and `TestAFlickerCostsTheBaselineOfWholeDegreesLittle`
