# Barred batteries cancel the heat pumps' cut

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** A call was refused on six homes with heat pumps and half-full batteries that might not discharge.
- **Cause:** The hub reported the whole capacity as reserve. The planner expects a battery to fill to a raised reserve.
- **Fix:** It reports only the present charge as reserve. While a barred battery charges, each new figure makes the dispatcher look at its transformer again.
- **Test:** `TestABatteryThatMayNotSupplyOffersNoCharge` in internal/hub/steward
