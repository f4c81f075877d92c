# Exports beside a register were dropped

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With `register_kwh` and `export_kw`, 20 kW was read as 30.
- **Cause:** A file had one measure for all its channels.
- **Fix:** Each channel is a register, energy or power on its own. Exported energy beside a register is refused if it never falls, since it then reads two ways.
- **Test:** `TestEveryLayoutGivesWhatAHomeTookLessWhatItGave` in internal/operate/fleetcsv, and `TestExportsThatMayBeARunningTotalAreRefused`
