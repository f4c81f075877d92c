# Under a standing order, old peaks and deratings were never forgotten

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Three hours of high load still raised the ledger's second bound five days later. After a derating of 100 W, any turn that lost its room counted as a change that was not in force.
- **Cause:** Both were forgotten only when a ledger emptied, and a protected one never does.
- **Fix:** At format 6 a peak counts for one to two days, and a derating is over once protection's turns all fit.
- **Test:** `TestAPeakOfDaysAgoGivesNoRoom` and `TestADeratingIsOverOnceProtectingTurnsFitUnderIt` in internal/decide/owner
