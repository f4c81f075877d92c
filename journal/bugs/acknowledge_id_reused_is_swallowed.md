# An id used again for another alarm acknowledged nothing

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The second request got 204.
- **Cause:** The fingerprint left out the alarms, since the command has only those still present.
- **Fix:** A command can carry a digest of what was asked. Acknowledgements, weather and exports of passwords do.
- **Test:** `TestAnIDFitsOnlyWhatWasAsked` in internal/server/retries_test.go
