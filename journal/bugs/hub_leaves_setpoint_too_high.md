# A hub can leave a setpoint above the resident's

- **Status:** open
- **Found by:** a review of the hub's boosts, with 240 simulated homes on seed 9301
- **How it showed:** In two ways, whether or not the hub starts runs for turns. With a tenth of hubs dead for ten hours from preheating on, 6 homes were boosted with no hold ahead.
  With 40% of residents turning down by 2 °C in a cut, among other changes, 3 to 6 homes were set above their new setting, and some of them burn gas.
- **Cause:** A thermostat has no timer, so a dead hub's last boost stands until the hub returns or the resident turns the dial.
  The second was not traced. Probably the resident chose the setpoint that the hub had given, so the hub saw no change, and later put the old one back.
- **Fix:** None yet. Planning no boosts behind hubs would end preheating's part, at a cost in kW that was not measured.
- **Test:** `TestAHubThatDiesInPreheatingLeavesNoBoost` and `TestAHubKeepsASetpointThatIsLoweredToItsHold` in internal/verify/sim/virtual, which are expected to fail
