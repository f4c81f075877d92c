# A long echo of a lost order passes for an override

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Home Assistant shows an order for over ten seconds, and then the setting that the device never left. The hub records an override.
- **Cause:** A resident who turns the dial back gives the very same readings. So does one who switches on a tank while the hub is dead, beside a tank that drained, started itself and filled again.
- **Fix:** None. To repeat the order would undo the commonest true override, which is a return to the old setting. The false one errs towards heat.
- **Test:** `TestALongEchoOfALostOrderPassesForAnOverride` in internal/hub/steward shows it. Seeds 50077, 50430 and 71602 of `TestARoughDay` fail with the tank
