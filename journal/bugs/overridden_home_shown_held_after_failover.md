# An overridden home was shown as held after a failover
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its view gave a next turn.
- **Cause:** The view went by the last report's mode.
- **Fix:** It goes by the recorded override.
- **Test:** `TestAnOverrideFreesAHomeAndAReleaseOnlyOnceItIsHeard` in internal/decide/owner/past_test.go
