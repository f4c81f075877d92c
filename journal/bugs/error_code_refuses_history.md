# One error code had a whole history refused

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** `ERR` or `-9999` in one row of a meter's export refused every row.
- **Cause:** A reading was checked as a nameplate is.
- **Fix:** Codes count as blank, and so do other impossible values up to one in a hundred. More than that still refuses the file: what is left of a history in watts would be all zeros.
- **Test:** `TestAnErrorCodeCostsOnlyItsOwnReading` in internal/operate/fleetcsv/misread_test.go
