# A later event's homes were counted in an earlier one
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It went from 30 planned homes to 40.
- **Cause:** A plan served every event of the last four hours.
- **Fix:** It serves an ended event only if that had planned the device, and an override counts only in events that held the home.
- **Test:** `TestAPastEventsCountsStay` in internal/decide/owner/past_test.go
