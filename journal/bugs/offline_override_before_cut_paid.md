# An override made offline before the cut was paid
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Eight homes got 2.17 kWh.
- **Cause:** Credit was decided while the device was silent, and never taken back.
- **Fix:** Rows are judged by the recorded overrides until they are final.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner/payment_test.go
