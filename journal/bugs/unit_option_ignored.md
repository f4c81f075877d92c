# `--unit` was ignored for a column that takes none
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** With `devices.min_run_s=min`, minutes were read as seconds.
- **Cause:** Only columns with a choice of units looked at the option.
- **Fix:** The import is refused.
- **Test:** `TestAUnitForAColumnThatTakesNoneIsRefused` in internal/operate/fleetcsv
