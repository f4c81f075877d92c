# A restore took away a lost cut that had yet to begin

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** No home held it five minutes later, though the runbook says that it runs its course.
- **Cause:** A device that was unrestrained was fenced without being asked for its plan.
- **Fix:** It is asked for half a minute first, and longer if its reports come late, unless its home is excluded. So a device that never sends its plan back holds up its transformer that much longer.
- **Test:** `TestALostCutThatIsStillToComeStands` in internal/decide/owner
