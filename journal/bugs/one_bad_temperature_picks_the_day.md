# Two bad temperatures picked the day to play

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** Two readings of -40 °C on a mild evening gave an estimate of 50 kW for 26.
- **Cause:** Each temperature was checked alone.
- **Fix:** The importer drops readings that jump away and back within twelve hours, and says so. A jump that stays gets a note. A false reading within 12 °C of its hourly neighbours still passes.
- **Cost:** A true swing of that size, as in a chinook, is dropped too, with the same note.
- **Test:** `TestWeatherAsItIsSavedIsReadRightlyOrItsCauseIsNamed` in internal/operate/fleetcsv, and `TestFlawedWeatherGivesTheCleanFilesDayOrAWarning` in internal/verify/sim/estimate
