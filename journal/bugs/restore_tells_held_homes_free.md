# After a restore, silent homes were told that they were free while a lost plan held them

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An extension was lost with a restore. Two of ten silent homes got `event.free` with over 300 minutes still to be held, and nobody heard that the end had gone back.
- **Cause:** Notices went by the backup's plans, and by its record of what had been told.
- **Fix:** No home is freed while a device of it may hold a lost plan, which delays the notice by up to 48 hours for a silent one. At format 6 a restore has the present end told again.
- **Test:** `TestAHomeThatMayHoldALostPlanIsNotToldThatItIsFree` in internal/server, and `TestResidentsHearTheEndThatARestoreBringsBack` in internal/state/control
