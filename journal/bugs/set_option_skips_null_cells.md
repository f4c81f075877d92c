# `set` did not fill NULL cells
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A list with NULL under `medical`, imported with `--set homes.medical=yes`, changed nothing.
- **Cause:** Each getter had its own idea of a blank, and the fill knew only empty cells.
- **Fix:** `textAt` alone decides what is blank, for every column.
- **Test:** `TestNoMedicalFlagIsLostInSilence` in internal/operate/fleetcsv/misread_test.go
