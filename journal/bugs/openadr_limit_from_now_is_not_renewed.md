# A limit from now was not renewed

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** A `PUT` of the same body, after the limit had run out, got 200 with no limit in force.
- **Cause:** It was taken for a repeat.
- **Fix:** Once the limit has run out by itself, that renews it.
- **Test:** `TestALimitFromNowThatHasRunOutIsRenewedByTheSameBody` in internal/operate/openadr
