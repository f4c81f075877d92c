# In a freeze, a derating to just above the normal draw took homes to their floors
- **Status:** fixed
- **Found by:** a lead about long minimum runs, which made it worse and were not the cause
- **How it showed:** After a cut of up to three hours, 20 homes that draw 27 kW were left 27 to 31 kW. In 31 of 160 such streets some ran at their floors, for up to nine hours after the cut, and a device was sent up to 65 plans.
- **Cause:** Homes were freed in rotation only where the room was below their normal draw. Just above it, turns kept them as cold as they were, and in a freeze no plan can end later.
- **Tried first:** In a freeze they are freed in rotation unless there is room for one turn more than that. Four of the 160 are left, all with 30 or 31 kW. Taking the reserve out of that room left one, but freed homes beside overrides too, and a 62 kW transformer then carried 74. The mean of their peaks is the same, at 67 kW, but the worst rose from 78 to 80 kW, and with 28 or 29 kW of room from 72 to 80, as the freed homes [come back in step](homes_return_in_step_after_deep_derating.md).
- **Fix:** [One planner](../one-planner.md) runs in a freeze, and a plan may end later in one.
- **Test:** `TestDeratingToJustAboveTheNormalDrawInAFreezeTakesNoHomeToItsFloor` in internal/decide/owner
