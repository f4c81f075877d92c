# A repeated export or weather import was recorded twice

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The export also gave a newer password.
- **Cause:** The row that comes first had no request id.
- **Fix:** Such a step is remembered under the id and its own name. The repeat of an export gets 409 if a password has changed.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go, and `TestARepeatHandsOutNoLaterPassword` in internal/server/retries_test.go
