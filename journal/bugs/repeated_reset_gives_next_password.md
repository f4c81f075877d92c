# The repeat of a reset handed out a later password

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a revocation it gave the password in force, with no row in the record.
- **Cause:** The answer was built from the present number.
- **Fix:** The number is kept with the request, at the cost of one more commit. If the password ended before that could be done, the repeat gets 409.
- **Test:** `TestARepeatHandsOutNoLaterPassword` in internal/server/retries_test.go
