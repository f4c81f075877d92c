# Rows above a sorted sheet's header were dropped in silence

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** A list of opt-outs, or a medical list whose flag came from `--set`, was imported without the homes that sorting had put above its header.
- **Cause:** Only a yes or no in the column `medical` told a row from a title.
- **Fix:** In every table, a line is a row if it names something enrolled, has a code for its id beside another value, or has a time and a reading.
- **Test:** `TestNoRowAboveTheHeaderPassesForATitle` in internal/operate/fleetcsv
