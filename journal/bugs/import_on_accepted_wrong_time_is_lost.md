# An import on a wrong time that nothing vetoed was lost

- **Status:** fixed
- **Found by:** the fix of import_on_unknown_time_is_lost
- **How it showed:** All servers restarted hours ahead while the homes were out of touch. An import of house meters got 200, and was gone once the time was corrected.
- **Cause:** It was saved with the models of the wrong time, which the correction leaves behind.
- **Fix:** While over an hour is unproven, a shard also keeps imports as they came, up to 16 MiB, and learns them again after a step back. Refusing them all would have stopped imports for up to a week after a plain outage.
- **Test:** `TestAnImportOutlastsAWrongTimeThatNothingVetoed` in internal/decide/owner
