# A battery with a limit on its discharge is planned as if it had none

- **Status:** open
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** By reading, after [barred batteries](barred_batteries_are_promised.md). A 5 kW battery that its owner has limited to 500 W gives the same report as a free one.
- **Cause:** A report has no field for a limit on power. The dispatcher can only learn from what the battery supplies.
- **Fix:** None. Reporting its charge as reserved, as for a bar, was rejected: its baseline would then have no discharge, so its everyday supply would be paid as a cut. It needs a new field in reports, forecasts and plans. Until then, enrol and pair it at the limited power.
- **Test:** `TestAPartialLimitOnSupplyIsNotPassedOn` in internal/hub/sunspec expects the fault
