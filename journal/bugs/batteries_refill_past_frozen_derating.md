# After a derating in a freeze, batteries refill past the limit
- **Status:** fixed
- **Found by:** running the case of [frozen_derating_leaves_exports](frozen_derating_leaves_exports.md) on through its recovery
- **How it showed:** In the owner's test rig, 20 homes with 5 kW batteries are derated from 150 to 64 kW in mid-cut. In a freeze the load later reaches 83 kW over a quarter of an hour, and with no freeze 55 kW. It did so before exports were lowered too. On real processes, derated to 40 kW, 13 to 17 homes stayed outstanding, and the batteries' plans all ended within 40 minutes, most within ten. Left to follow those plans, the street drew 98 kW for a moment as they ended.
- **Cause:** A battery that gave up turns would have ended with more to take at full power, which had no room, and in a freeze it could not end later. So it kept its turns, and the heaters lost theirs. Nor did anything take back a refill with no cap that had been booked before the derating.
- **Fix:** In a freeze a battery's plan may now end later, by up to a day after its cut, since that keeps heat from nobody. Where room has been lost in a freeze, a refill with no cap is put off before any heater gives up a turn, and the battery is outstanding until then. The case peaks at 62 kW in its six hours. Doing that with no freeze too pulled against the planner, and left batteries 8% below their twins. The cost is time: the last plan ends about 11 hours after the cut, where it ended after three. Followed for a day, 11 of 16 such streets with 64 or 72 kW still pass the limit, by 1 to 16 kW (12 did, by up to 32, and with no freeze 4 do, by up to 9). In the one that was traced, that was freed thermostats [cycling in step](late_overload_after_overrides_in_a_freeze.md) beside refills that were fitted to their mean.
- **Test:** `TestBatteriesRefillWithinADeratedLimit` and `TestRefillsArePutOffUntilThereIsRoomInAFreeze` in internal/decide/owner
