# A battery with a limit on its discharge is planned as if it had none

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** By reading, after [barred batteries](barred_batteries_are_promised.md). A 5 kW battery that its owner had limited to 500 W gave the same report as a free one. In the test, 20 homes with limited batteries were promised 72 kW, and gave 34.
- **Cause:** A report had no field for a limit on power.
- **Fix:** Reports have the optional field `supply_limit`, and a hub fills it from the owner's own setting, also during a cut. Plans, the battery's baseline, the check of its conduct and the guesses for its silences all keep within it. Reporting the charge as reserved, as for a bar, was rejected: everyday supply would then be paid as a cut.
- **Cost:** One more field in reports, which older servers skip, and one in models saved in format 6. A battery that does not send the field, as behind an older hub, is still planned at its rating.
- **Tests:** `TestABatteryIsPromisedOnlyWhatItsOwnerLetsItSupply` in internal/decide/owner, `TestOnlyItsOwnersLimitOnSupplyIsPassedOn` in internal/hub/sunspec, and `TestAnOwnersLimitOnSupplyIsReported` in internal/hub/steward
