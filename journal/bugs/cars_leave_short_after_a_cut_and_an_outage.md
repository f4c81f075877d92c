# Under protection, cars left short after a night's cut and an outage

- **Status:** fixed
- **Found by:** [the last check](../the-last-check.md), on rough night 32002 of 5,200 homes
- **How it showed:** The grid is protected at -23 °C, and cut from 17:00 to 19:00 and from 04:00 to 06:00. The power fails from 06:31 to 06:51. Nine cars left at 06:45 before they were full.
- **Cause:** A charger kept its hour in hand only under a plan with a pickup and no event. From an hour before a cut, plans have an event and no pickup. Cars that lacked a few minutes' charge then waited for their last ten.
- **Fix:** Every plan for a protected car carries a `reserve`, which tells its charger to keep the hour. That needs no later plan, so it holds with links lost. An event's plans and promise allow for it. On 174 of that night's homes, 70% of them with cars, 18 cars left short before, and 16 with links lost. None does now. The whole night was not played again.
- **Cost:** A cut is promised nothing from protected cars' last hour. On those 174 homes the morning's cut is refused, where it was promised 0.68 kW a home. A charger that was built to the protocol of version 0.8 ignores the reserve.
- **Test:** `TestProtectedCarsKeepTheirHourThroughACutWithLinksLost` in internal/verify/sim/virtual, in which five cars left short before; `TestUnderProtectionACarKeepsAnHourInHand` in device
