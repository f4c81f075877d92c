# A home that was released and then moved was overpaid
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It got 0.95 kWh in place of -0.62.
- **Cause:** Each stay was credited alone.
- **Fix:** A home's stays are joined first, across shards too.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner/payment_test.go
