# A battery in a home that exports was reported as drawing hundreds of kW

- **Status:** fixed
- **Found by:** 4 of 1,500 seeds of `TestNonsenseFromDevicesAndMetersStopsNoShard`
- **How it showed:** One 3 kW battery put 870 kW into a minute of the report while it was silent.
- **Cause:** Its supply was estimated as its home's load, which was negative, times a ratio of loads whose divisor was next to nothing.
- **Fix:** A home that exports needs no supply, so the estimate is at least zero.
- **Test:** `TestASilentBatteryInAHomeThatExportsIsNotTakenToCharge` in internal/decide/settle/gap_test.go
