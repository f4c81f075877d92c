# Medical homes on slow links declined every withdrawal

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four of five were held 40 minutes later.
- **Cause:** Each withdrawal had three minutes' notice.
- **Fix:** A medical home is lifted by a plan that it can adopt until the old one ends. Others get longer notice after two declines.
- **Test:** `TestWithdrawalsReachHomesOnSlowLinks` in internal/decide/owner
