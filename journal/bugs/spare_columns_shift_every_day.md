# A day's spare columns shifted it by an hour

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** In rows of 100 quarter hours whose spare four follow 02:00, the peak's first hour was forecast at 14 kW for 40.
- **Cause:** The first 96 columns were taken.
- **Fix:** The spare hour is the one that is blank. A row that does not show which is skipped, with a note.
- **Test:** `TestADaysSpareColumnsAreFoundWhereverTheyAre` in internal/operate/fleetcsv
