# A long echo of a lost order passes for an override

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Home Assistant shows an order for over ten seconds, and then the setting that the device never left. The hub records an override.
- **Cause:** A resident who turns the dial back gives the very same readings. So does one who switches on a tank while the hub is dead, beside a tank that drained, started itself and filled again.
- **Fix:** In part. An order that is shown within five seconds is sent once more, so one loss does no harm. A later repeat would undo true overrides. For the tank, we tried taking the change for its own whenever it had had time to refill. On seeds 50000 to 51999 that undid 183 true overrides and left 15 days' unrecorded, against 2 false ones now. An energy counter would not help, since both stories need the same heat. The false override errs towards heat, so it stays.
- **Test:** `TestOneLostOrderBehindALongEchoDoesNoHarm` in internal/hub/steward. `TestALongEchoOfALostOrderPassesForAnOverride` shows what is left. Seeds 50077, 50430, 71602 and 130468 of `TestARoughDay` fail with the tank. Seed 90914 shows the converse: a switch that is turned back ten seconds after an order, as the hub restarts, passes for an echo
