# The only admin was locked out by a lost answer

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** They replaced their own token, the answer was lost, and the retry got 401.
- **Cause:** The old token was refused before the request id was looked up.
- **Fix:** A token may repeat the one request that ended it, for a day, or until the next token changes anything. That row of the record has no request id, since with it a leaked old token could read the new one.
- **Test:** `TestAReplacedTokenRepeatsOnlyTheRequestThatReplacedIt` in internal/server/retries_test.go
