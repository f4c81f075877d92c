# A home that was overridden before the cut was paid for its battery

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Its heater was overridden before the start, and its row had 0.70 kWh.
- **Cause:** An early override voided only that device's figure.
- **Fix:** It voids the home's. The cost: a device that its resident left alone goes on cutting, unpaid.
- **Test:** `TestAHomeThatWasOverriddenBeforeTheCutEarnsNothingByItsOtherDevice` in internal/decide/settle
