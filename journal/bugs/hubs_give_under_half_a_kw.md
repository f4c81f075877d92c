# Real equipment behind hubs gives under half a kW a home

- **Status:** open
- **Found by:** the review of 046e874a
- **How it shows:** The requirements expect 0.5 to 1.5 kW a home. With every heater behind a hub, `real-homes` is admitted 0.28 to 0.35, and `real-homes-cold` nothing.
- **Cause:** A setpoint cannot limit an inverter's power. A unit with strips is held 1.5 °C above its floor, so that it stays safe if its hub dies.
- **Tried:** See [what binds](../more-behind-hubs.md) and [what strips cost](../strips-behind-a-dead-hub.md). Dropping the planner's further half degree gained nothing.
- **Test:** `TestRealHomesBehindHubsStillGiveUnderHalfAKW` in internal/verify/sim/virtual expects the fault
