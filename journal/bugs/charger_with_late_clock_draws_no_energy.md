# A charger whose clock goes back draws no energy

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** A car drew 260 Wh, and the hub reported none.
- **Cause:** Late samples were taken for a queue for ever, and the last count of energy stood for the present one.
- **Fix:** A count is dropped when a sample is passed over, or when a car has charged for 70 s without another. The estimate stands in until the next. A lag that is steady for ten minutes is taken for the clock's.
- **Test:** `TestAnOldCountIsNotGivenForAChargingCar` in internal/hub/ocpp
