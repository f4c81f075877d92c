# A hub could leave a setpoint above the resident's

- **Status:** fixed, but for [one case that a hub cannot see](hub_misses_its_own_setpoint.md)
- **Found by:** a review of the hub's boosts, with 240 simulated homes on seed 9301
- **How it showed:** With a tenth of hubs dead for ten hours from preheating on, 6 homes were boosted with no hold ahead.
  With 40% of residents turning down by 2 °C in a cut, 3 to 6 homes were set above their new setting, and some of them burn gas.
- **Cause:** A thermostat has no timer, so a dead hub's last setpoint stands. We had made each setpoint safe for the floor only. The brief raise that started a run could be left standing too.
  And any value within 0.3 °C of an order passed for its rounding, however long after the order it came. The hub then put the old setting back.
- **Fix:** A hub never gives a setpoint above the resident's own, and the planner counts on none. Once an order has settled, any change at all is the resident's.
  Only Home Assistant, which may poll, keeps the allowance, for five minutes. [The journal](../more-behind-hubs.md) has what this costs.
- **Test:** `TestAHubThatDiesInPreheatingLeavesNoBoost` and `TestAHubKeepsASetpointThatIsLoweredToItsHold` in internal/verify/sim/virtual, `TestEverySetBackIsSafeIfItIsTheLast` in device, and `TestASmallChangeToASettledOrderIsTheResidents` in internal/hub/steward
