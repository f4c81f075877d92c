# An event's counts vanished after two weeks
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** They read 0, 0 and 0.
- **Cause:** The sets were cleared, and nothing kept their counts.
- **Fix:** A tally is stored when they are cleared.
- **Test:** `TestAPastEventsCountsStay` in internal/decide/owner/past_test.go
