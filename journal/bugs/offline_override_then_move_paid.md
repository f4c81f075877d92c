# An offline override was paid if its home moved to another shard
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four homes got 1.91 kWh in place of -1.80.
- **Cause:** The old shard booked its estimate for good.
- **Fix:** The unbooked time and its totals go with the home, until an hour before the event could be final.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner/payment_test.go
