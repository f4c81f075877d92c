# After a derating in a freeze, batteries refill past the limit
- **Status:** open (no fix was tried)
- **Found by:** running the case of [frozen_derating_leaves_exports](frozen_derating_leaves_exports.md) on through its recovery
- **How it showed:** In the owner's test rig, 20 homes with 5 kW batteries are derated from 150 to 64 kW in mid-cut. In a freeze the load later reaches 83 kW over a quarter of an hour, and with no freeze 55 kW. It did so before exports were lowered too. On real processes, derated to 40 kW, 13 to 17 homes stayed outstanding, and the batteries' plans all ended within 40 minutes, most within ten. Left to follow those plans, the street drew 98 kW for a moment as they ended.
- **Cause:** Probably that batteries give up their turns first, and in a freeze no plan may end later. What they still lack when their plans end they take at full power, together.
- **Fix:** None yet. Either let a battery's plan end later in a freeze, or stop its discharge once there is no room to refill it.
- **Test:** `TestBatteriesStillRefillPastALimitDeratedInAFreeze` in internal/decide/owner, which is expected to fail
