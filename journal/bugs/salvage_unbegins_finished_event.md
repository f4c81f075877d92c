# A salvage suspended an event that had run

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It showed as never begun.
- **Cause:** The salvage was dated by the control group's last action.
- **Fix:** It is dated by the latest time in any group.
- **Test:** `TestASalvageIsDatedByItsShardsToo` in internal/server
