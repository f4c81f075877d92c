# Behind a hub, a floor run was reported as heat under the plan

- **Status:** fixed
- **Found by:** [drawn nights](../judging-by-rates.md) 30 and 55, the first in which hubs met thermostats that show the room in whole degrees Fahrenheit
- **How it showed:** "h62-heat drew 3000 W where plan 2 allows 0 W", 46 times in one night. The thermostat was heating around its lowered setpoint, as it should, but the hub made no note of a floor run and said that the plan was in force.
- **Cause:** The hub takes heat for a floor run while the room is no higher than the top of the held deadband. It allowed for a room that is rounded to the setpoint's own scale, and not to another, which can add 0.28 °C.
- **Fix:** It allows the same 0.3 °C as for a setpoint that comes back on another scale. Of 140 such homes, 10 and 24 draws broke a cap at -8 and -22 °C, and now none does.
- **Test:** `TestHeatAtTheHeldSetpointIsAFloorRunThoughTheRoomIsShownRoundedUp` in internal/hub/steward
