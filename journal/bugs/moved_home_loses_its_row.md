# A home that moved before the cut lost its row
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The event counted 40 armed homes and had 36 rows.
- **Cause:** A row needed a plan that was held after the start.
- **Fix:** It goes by the event's armed set.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner/payment_test.go
