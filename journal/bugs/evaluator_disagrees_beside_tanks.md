# The evaluator's script disagreed beside water heaters and held rows

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The report had 315 ± 24 kWh, and the script 257 ± 103. With held rows they had 233 and 242.
- **Cause:** The comparison leaves tanks, cars and held kWh out, and the export did not tell them apart.
- **Fix:** The export has columns for those, and for the model's part of the band. The script says why whenever it cannot check a total. An idle heater is no longer taken off the holdout's total twice, and a feeder of only tanks has no comparison.
- **Cost:** Five more columns.
- **Test:** `TestTheEvidenceGivesTheSameTotalBesideOtherOrders` in internal/verify/sim/virtual
