# A release counted in an event that never began
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The later event, though cancelled, had two overriding homes.
- **Cause:** It was filed under every event of the plan.
- **Fix:** It counts in those whose cut or recovery holds the home, or else in the next to begin.
- **Test:** `TestAReleaseCountsInNoEventThatHasYetToBegin` in internal/decide/owner/past_test.go
