# A partly blank net column dropped homes

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** With `Net kWh` blank for homes with no panels, a load of 4.7 kW was read as -8.
- **Cause:** 4f310c7a ranked the net column first.
- **Fix:** Beside a column of exports the gross column is read. With none, it stands in for each blank.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
