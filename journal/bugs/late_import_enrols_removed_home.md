# A slow import enrolled a home that a later one had listed as removed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Both got 200, and the home and its battery were enrolled.
- **Cause:** A removed row that is not known is skipped, and left no trace.
- **Fix:** The index of the last import that skipped a row is kept, and an import from before it may add nothing. A staged import is checked again as it is accepted.
- **Test:** `TestALateImportAddsNothingThatALaterOneListedAsRemoved` in internal/state/control/requests_test.go
