# A forced release was not marked
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Only the list of actions said so.
- **Cause:** The shard's entry had no field for it.
- **Fix:** It has one, and its detail says so.
- **Test:** `TestAnOverrideFreesAHomeAndAReleaseOnlyOnceItIsHeard` in internal/decide/owner/past_test.go
