# "Import from network" was read as net

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** Every export was dropped in silence: 12.7 kW for 4.7.
- **Cause:** 4f310c7a took any direction that contained "net" for net.
- **Fix:** It must be a word, with no word for a single direction beside it.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
