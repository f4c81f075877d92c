# A bank lost its weakest unit's limit
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Phases with 10, `none` and `none` gave 73.5 kW, not 30.
- **Cause:** `none` is zero, which won the minimum and then meant the nameplate.
- **Fix:** The row carries the least limit that is given and the least rating of the other units. The lower holds, once the power factor is known.
- **Test:** `TestABankKeepsItsWeakestLimit` in internal/operate/fleetcsv/misread_test.go
