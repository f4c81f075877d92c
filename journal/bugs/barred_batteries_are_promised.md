# Batteries that may not discharge are promised

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** 15.2 kW were admitted on six batteries whose owners had barred discharge. They supplied nothing.
- **Cause:** The hub kept to the bar, but reported the charge as free to use.
- **Fix:** It reports all of a barred battery's charge as its resident's reserve. [A partial limit](limited_batteries_are_promised_in_full.md) has a field of its own.
- **Test:** `TestOnlyItsOwnerBarsABattery` in internal/hub/sunspec, and `TestABatteryThatMayNotSupplyOffersNoCharge` in internal/hub/steward
