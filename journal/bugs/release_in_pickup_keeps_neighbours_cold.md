# A release early in a pickup kept the neighbours cold

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** One home was released twelve minutes after an outage. For two hours, 20 kW of 50 went unused, and its neighbours cooled to 18.7 °C.
- **Cause:** A device in a pickup is charged for its plan's turns too, so the ledger seemed full, and those turns were taken away. The emptied plans then took over, and were not thought worth replacing, since no home counts as cold so soon.
- **Fix:** Room for a release or a derating is reckoned by the turns that devices follow. Turns are always planned again once plans have taken over after an outage.
- **Test:** `TestAReleaseInAPickupStarvesNoNeighbour` in internal/decide/owner
