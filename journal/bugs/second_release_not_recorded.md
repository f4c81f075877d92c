# A second release was in no record of its home
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was answered as done.
- **Cause:** Only devices that had not been lifted were recorded.
- **Fix:** It is recorded, under no event.
- **Test:** `TestAnOverrideFreesAHomeAndAReleaseOnlyOnceItIsHeard` in internal/decide/owner/past_test.go
