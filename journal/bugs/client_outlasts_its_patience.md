# The client went on past its patience

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With five servers standing still it gave up after 50 s, not 30.
- **Cause:** Patience was checked only between rounds.
- **Fix:** It is checked before each attempt. A long attempt counts as no more than 10 s, so an import that fails late is still tried elsewhere.
- **Test:** `TestNoAttemptBeginsOncePatienceIsSpent` in client/attempt_test.go
