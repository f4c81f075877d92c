# A phase of NULL made a bank
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A 50 kVA transformer that was listed twice got 84.9 kW.
- **Cause:** NULL was blank only for some columns.
- **Fix:** It is blank for all. Words such as `unknown` and `ABC` are no single phase either.
- **Test:** `TestABankKeepsItsWeakestLimit` in internal/operate/fleetcsv/misread_test.go
