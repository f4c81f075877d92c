# A day on one row was dated by its end

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With `Period Start` and `Period End`, every reading was a day late.
- **Cause:** The day came from the first column of times, which is the end.
- **Fix:** It comes from the start, or else the date. An end at midnight closes the day before. A flag's column before each interval is no longer read as the energy.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
