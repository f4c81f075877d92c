# After a bridge lost its store, holds that it removed stayed outstanding for an hour

- **Status:** fixed
- **Found by:** an independent test of the bridge, on three servers with a stand-in for ecobee and 60 baseboards
- **How it showed:** The bridge started with an empty store at 16:35, and removed the holds of a cancelled event that had not begun. Their homes stayed outstanding, with critical alarms. That seemed to be for good, but a longer run showed the answer at 17:40.
- **Cause:** A bridge that has missed a plan, and sees no hold, waits out the longest restart, since an unknown hold may just have ended. It did so even when it had removed the only hold itself.
- **Fix:** If the plan that takes a hold back is the very next after that hold's, nothing later can have been missed. It is answered after the usual six minutes. The seeded test of crashes and twins passes on 120 seeds. Where versions do lie between, or the hold is gone already, the wait is needed and stays.
- **Test:** `TestABridgeWithAnEmptyStoreSoonAnswersForAHoldThatItTakesBack` in internal/bridge/account
