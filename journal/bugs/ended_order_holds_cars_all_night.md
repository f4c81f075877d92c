# Cars stay held for hours after an order's end

- **Status:** open
- **Found by:** a trial on real servers
- **How it showed:** On transformers with five or more cars that needed 30 kWh, 25 heaters, tanks and cars were held past the two hours.
- **Cause:** The ledger has no room for every car to catch up at once. Cars took the room that heaters needed, and each look began the two hours again.
- **Fix:** Partly. The two hours are kept, and cars go last. Six cars, and no heater or tank, were then held longer, for up to five hours. To free those too would pass the ledger's bounds.
- **Test:** `TestHeatersLeaveAnEndedOrderBeforeCars` in internal/decide/owner, and the script in knownbugs/protection
