# A file whose title had dates in it was refused

- **Status:** fixed
- **Found by:** an outside check of 8f46162c
- **How it showed:** `Period,2027-01-11,2027-01-18` above a history was taken for a row.
- **Cause:** Any digit in the cells for a time and a reading made a row.
- **Fix:** The reading must be a number, and a date is no id. Short rows, and rows with a cell of several lines, are now seen too.
- **Test:** `TestNoRowAboveTheHeaderPassesForATitle` in internal/operate/fleetcsv
