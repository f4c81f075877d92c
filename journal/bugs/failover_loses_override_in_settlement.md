# A failover lost an override from the settlement
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Five homes were settled as if they had obeyed.
- **Cause:** The book knew of it only from a passing report.
- **Fix:** It reads the device's diary, and waits for that to be committed before it fills a gap.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner/payment_test.go
