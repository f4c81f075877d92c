# Net hours that were sent again as two channels lost their exports twice

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** After a net file, one home's delivered and received readings took 4.7 kW to 2.7.
- **Cause:** A repeated delivered reading cleared the mark of net, though it was not used, so the exports counted as new. A repeated net reading likewise kept out exports that were due.
- **Fix:** The reading that is in a sum says whether its minute is net. A request that says otherwise is counted both ways, and its own way stands only in the hours that it corrects whole. Exports that came alone, before one home's net reading, cannot be taken out of the sum. Their usual size is put back until the hour is corrected.
- **Test:** `TestOneHomeSentAgainInAnotherFormLosesItsExportsOnce` and `TestANetReadingAfterItsExportsAloneLowersNoSum` in internal/decide/intake
