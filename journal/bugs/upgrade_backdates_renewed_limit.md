# The upgrade backdated a renewed limit

- **Status:** fixed
- **Found by:** the independent test of the operator's tools at 89d4a574
- **How it showed:** A limit renewed under 046e874a showed its first start, and its next update ended it early.
- **Cause:** A document of format 5 was given the time of its first order.
- **Fix:** It gets that of its present one.
- **Test:** `TestALimitFromNowThatHasRunOutIsRenewedByTheSameBody` in internal/operate/openadr
