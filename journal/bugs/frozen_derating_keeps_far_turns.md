# After a derating in a freeze, turns that passed the limit stayed while nearer ones went

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 21000349
- **How it showed:** Three homes kept 9.0 kW of turns for ten minutes, half an hour ahead, against a new limit of 8.9 kW. One was overridden, and the other two were sent a new plan every minute.
- **Cause:** A heater that gives up turns has more to catch up, and in a freeze its plan cannot end later. Where that did not fit, it gave up only its next quarter of an hour, minute by minute. Those turns were within the limit, and they used all the room for catching up before the ones past it came near.
- **Tried first:** Turns that pass the limit by themselves go with the first wave in which they can, however far ahead.
- **What that left:** If even that catching up would pass the limit, the turns stay, and `not_in_force` is raised. On the test rig, 192 streets of four or six homes were derated in a freeze. Turns stayed in 12 before and in 10 after, for up to an hour, all with batteries and a limit of 5 kW, which one heater fills. Only a plan that ends later could mend that, and a freeze forbids one.
- **Fix:** [One planner](../one-planner.md) runs in a freeze, and a plan may end later in one.
- **Test:** `TestNoTurnStaysPastTheLimitInAFreeze` in internal/decide/owner, and the seed in `TestScriptsThatOnceFailed`
