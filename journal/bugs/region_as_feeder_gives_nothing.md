# A region given as a feeder had an empty answer

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** Transformers, alarms and the report answered 200 with nothing for `?feeder=north`, and alarms did for any name.
- **Cause:** The name was resolved as a scope, which takes regions too, and then compared with feeders.
- **Fix:** One check of the name serves all three. A report still takes a name that its final figures have kept.
- **Test:** `TestAFilterThatNamesNoFeederIsRefused` in internal/server/reads_test.go
