# Cars stay held for hours after an order's end

- **Status:** open
- **Found by:** a trial on real servers
- **How it showed:** On transformers with five or more cars that needed 30 kWh, 25 heaters, tanks and cars were held past the two hours.
- **Cause:** The ledger has no room for every car to catch up at once. Cars took the room that heaters needed, and each look began the two hours again.
- **Fix:** Partly. The two hours are kept, and cars go last. Six cars, and no heater or tank, were then held longer, for up to five hours. Their homes, and silent ones, are now outstanding until they are free.
  Five such cars, the heaters and other load come to 60 kW on a limit of 50, for hours. To free them all would pass the ledger's bounds, and no overload ranks above freeing homes soon. Cars first give up the turns that keep a heater from being free.
  In the test, four of six cars are free within three hours, which already takes the street to 63 kW on 55. The ledger then has 6 kW left under the no-event peak, and a car needs 7.2. Part power for the other two would fit that, but only add to the overload.
- **Test:** `TestHeatersLeaveAnEndedOrderBeforeCars`, whose aim is expected to fail, and `TestHomesThatOverstayAnEndedOrderAreOutstanding` in internal/decide/owner
