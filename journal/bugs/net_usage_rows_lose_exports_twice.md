# A channel called "Net Usage" lost its exports twice

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Rows for "Net Usage" and "Received" in one file put a load of 4.7 kW at -3.3.
- **Cause:** "Usage" and "consumption" made a channel a delivered one, before "net" was looked for.
- **Fix:** Only a word that names a direction outranks "net", as in "Net Delivered".
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
