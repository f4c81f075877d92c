# A released home that had not heard was not counted as held
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The event read as ended while the home was still under its plan.
- **Cause:** A release was taken to free the device at once.
- **Fix:** Only a resident's override does.
- **Test:** `TestAnOverrideFreesAHomeAndAReleaseOnlyOnceItIsHeard` in internal/decide/owner/past_test.go
