# A transformer's record had nothing that imports changed

- **Status:** fixed
- **Found by:** a reading of the code, and an outside check of 7799c8f
- **How it showed:** An imported limit was in no record, and a home that an import moved was in neither transformer's, nor in `?kind=all`.
- **Cause:** Imports filed only changes to homes, and those were read only by home.
- **Fix:** Changes to transformers are filed too, and both are read by transformer and for the whole record.
- **Test:** `TestTheRecordHasWhatImportsChanged` in internal/server/reads_test.go
