# `Release` ignored `WithRequestID`

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A repeat went under a new id, and freed the home from a later event.
- **Cause:** It made up an id of its own.
- **Fix:** It chooses the id as every other change does.
- **Test:** `TestAReleaseGoesUnderTheClientsRequestID` in client/attempt_test.go
