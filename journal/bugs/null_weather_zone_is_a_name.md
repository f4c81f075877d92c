# NULL named a zone of weather
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The transformer was in `default`, and its weather in `NULL`.
- **Cause:** NULL was blank only for some columns.
- **Fix:** It is blank for all.
- **Test:** `TestAHeadersUnitIsReadOrDoubted` in internal/operate/fleetcsv/misread_test.go
