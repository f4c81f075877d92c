# A meter's peak was read as its mean

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With `Demand (kW)` beside `kWh Delivered`, 20 kW was read as 45.
- **Cause:** The usual headers were tried only if no other fitted.
- **Fix:** All headers that may hold a load are ranked, with energy first and demand last.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
