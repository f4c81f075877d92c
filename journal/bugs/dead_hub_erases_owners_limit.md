# A hub that dies in a cut ends a battery's lasting limit

- **Status:** open
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** An owner had limited charging to 2 kW for good. After the hub died in a cut, the battery charged at 4 kW.
- **Cause:** Model 124 has one pair of rates and one revert timer, whose end turns both limits off. It has no values to revert to.
- **Fix:** None that still holds the battery. With the timer, its end clears the owner's limit too. Without it, a dead hub would leave the battery held for good. The limit is stored, and is given back when the hub returns.
- **Test:** `TestAnOwnersLastingLimitIsPutUnderTheHubsTimer` in internal/hub/sunspec expects the fault
