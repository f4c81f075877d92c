# A crash just after an order undoes an override

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The hub died five seconds after an order. On its return it undid the resident's 21 °C.
- **Cause:** The earlier setting passed for a lost order, however much later.
- **Fix:** The hub stores that the device has shown the order.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
