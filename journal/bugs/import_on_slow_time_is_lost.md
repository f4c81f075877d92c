# An import is lost when a slow time is corrected

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Readings that were confirmed on a time five hours behind raised a forecast from 27 to 50 kW. On the right time it was 28.
- **Cause:** Imports were kept as they came only against a step back. The step forward returned to a save that lacked them.
- **Fix:** They are also kept while such a return is possible, and learned again after any leap. Past 16 MiB for a shard they are [refused](old_import_replayed_over_newer.md).
- **Test:** `TestAnImportOutlastsAWrongTimeThatNothingVetoed` in owner
