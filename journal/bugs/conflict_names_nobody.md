# A 409 did not say who had changed the thing

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It named nobody in 105 of 389 cases under load.
- **Cause:** It looked for a row at exactly the version, and a change that changes nothing leaves none.
- **Fix:** Such a change keeps the index of the last one that left a row.
- **Test:** `TestAConflictNamesTheLastRealChange` in internal/state/control/requests_test.go
