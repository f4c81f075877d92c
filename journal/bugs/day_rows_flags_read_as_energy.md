# A day's flags were read as its energy

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** With `Q1,Q1 Status`, 48 kW was read as 32.
- **Cause:** After 4f310c7a the second column won whenever the first looked like a flag.
- **Fix:** It wins only if it does not look like one itself.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
