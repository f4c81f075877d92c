# Pickup schedules ignored a feeder's limit

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** They came to 76 kW under a limit of 64.
- **Cause:** Only the transformer's room bounded them.
- **Fix:** Its share of the feeder's limit does too, down to the 70% of their need that homes always get.
- **Test:** `TestSchedulesKeepToAFeedersLimit` in internal/decide/owner
