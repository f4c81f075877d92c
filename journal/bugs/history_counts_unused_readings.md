# Blank readings were counted as used
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 336 rows of NULL gave `readings: 336`.
- **Cause:** Rows were counted, not values.
- **Fix:** Values are counted.
- **Test:** `TestBlankReadingsAreNotCounted` in internal/operate/fleetcsv/misread_test.go
