# Unenrolling changed a past event's counts
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** They fell from 40 to 35.
- **Cause:** Only devices that still had an account were counted.
- **Fix:** The event's own sets are counted.
- **Test:** `TestAPastEventsCountsStay` in internal/decide/owner/past_test.go
