# A limit that is set just after a new order is erased

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** A battery that was limited to 500 W in a cut supplied 1,800 W, and 1,500 W afterwards.
- **Cause:** A change counts as the owner's only once the hub's order has been seen, which took until the next reading. Each move of the home's load brings a new order.
- **Fix:** The driver reads each order back at once. An inverter that shows writes late still has the gap.
- **Test:** `TestALimitJustAfterANewOrderIsTheOwners` in internal/hub/sunspec
