# The ledger booked more than fits after an outage

- **Status:** fixed, from format 7
- **Found by:** `scenarios/blackouts.yaml`, where 9 of seeds 2 to 16 had 123 overbooked minutes, by up to 7.8 kW. No real overload followed, since links were up and later plans mended them.
- **Cause:** The ledger's count of a pickup differed from what devices do, in three ways that the scenario showed and five that a comparison with the device's code did. [Charging pickups](../charging-pickups.md#where-the-count-differed-from-the-device) lists them.
- **Fix:** Every outage under a plan that stood by is charged, with the whole debt of each way that the device may go. A take-over counts on a schedule's turns only while the device's mode shows that it follows them.
- **At format 6:** The planner leaves room for the two commonest causes by itself. The rest need the upgrade to be finished.
- **Tests:** `TestTheLedgerCountsThePickupsThatDevicesAreIn`, `TestADeviceInAPickupIsChargedForEveryWayThatItMayGo`, `TestASilentDeviceIsChargedForTheScheduleOfEachPlanThatItMayHold`, `TestAnOutageThatIsToldAfterALaterPlanIsAcknowledgedIsStillCharged`, `TestAnOverrideThatEndsInAnOutageLeavesThePickupInDoubt`, `TestAHostThatIsSlowToStartDatesTheReturnOfPowerAsItsScheduleDoes`
