# Rows of gas were counted as kWh

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** Rows in therms raised the forecast to 42 kW for 37.
- **Cause:** Only the units that were known to be no load were skipped.
- **Fix:** Only those known to be power or energy are read. A flat's number in a column headed Unit is still no unit.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
