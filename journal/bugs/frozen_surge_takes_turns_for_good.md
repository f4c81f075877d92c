# In a freeze, a passing rise in other load took the night's turns for good
- **Status:** fixed
- **Found by:** an outside check of 7799c8f. It came with 433dc31
- **How it showed:** Other load was 14 kW higher for 90 minutes. Over half of 60 homes then ran at their floors, beside 20 kW of room.
- **Cause:** The surge widened the error of the whole night's forecast, and turns were taken to keep three times that in reserve. [None was given back](freeze_takes_turns_for_good.md).
- **Fix:** The same as there. No home of the 60 reaches its floor.
- **Test:** `TestPassingSurgeInAFreezeTakesNoHomeToItsFloor` in internal/decide/owner/unattended_test.go
