# Exports in a file with net readings were forgotten

- **Status:** fixed
- **Found by:** the independent test of the fix for unpaired exports
- **How it showed:** One file had net and received readings, and the next the delivered ones. A load of 4.7 kW was put at 12.7.
- **Cause:** The file's reader dropped exports that had a net reading beside them, so no shard could keep them.
- **Fix:** At format 6 they are passed on and kept, and are not listed as repeats. Each that differs from the one before costs 12 bytes for 14 days.
- **Test:** `TestExportsBesideNetReadingsArePassedOn` in internal/operate/fleetcsv, and `TestExportsBesideNetReadingsAreKeptAndAreNoRepeats` in internal/decide/intake
