# After a restore, timed thermostats answered nothing for 65 minutes

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A suspended event was confirmed with 46 minutes of notice, and held nobody. In another run it got 0 kW of 13, with all 24 homes outstanding.
- **Cause:** The new generation's leap in version passed for a missed plan.
- **Fix:** The first plan of a generation follows the last that is known, unless another bridge may have written in between.
- **Cost:** None.
- **Test:** `TestARestoreDelaysNoAnswer` in internal/bridge/account
