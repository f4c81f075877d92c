# Exports were taken off a net reading again

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With `Net kWh` beside `kWh Received`, or rows with those directions, 20 kW was read as 10.
- **Cause:** The importer did not tell net from delivered.
- **Fix:** A channel counts what was delivered, received or net. Wherever a meter has a net reading, its others are dropped.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv
