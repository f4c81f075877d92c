# A gap in a home's second meter was counted as a cut

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The script's standard baseline found 30 kWh where nobody had drawn less.
- **Cause:** It added up the hours that all of a home's meters had read.
- **Fix:** Each meter must cover the hours by itself.
- **Cost:** None.
- **Test:** `TestTheEvidenceGivesTheSameTotalBesideOtherOrders` in internal/verify/sim/virtual
