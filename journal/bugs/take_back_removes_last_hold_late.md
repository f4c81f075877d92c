# A take-back of several holds could remove the last one too late

- **Status:** fixed
- **Found by:** the seeded test of both drivers
- **How it showed:** A room restarted a minute into its hold, with no booking.
- **Cause:** An older hold was removed on account of a newer one that was itself being removed. That removal had no time limit.
- **Fix:** While a take-back can still land, only it removes anything.
- **Cost:** None.
- **Test:** `TestBothDriversKeepThePromisesThroughFaultsOverridesAndOldStores` in internal/bridge/account
