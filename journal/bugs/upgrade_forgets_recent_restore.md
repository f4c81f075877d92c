# An upgrade forgot that a restore may have lost plans

- **Status:** fixed
- **Found by:** a lead from an outside check, reproduced in a test
- **How it showed:** A state of the first three releases had no `LostPlansEnd`. So within 48 hours of their restore, a device that was enrolled again or adopted a lost plan late was not doubted.
- **Cause:** The field is newer than those releases, and zero means that no plan was lost.
- **Fix:** It is worked out from the devices that are still in doubt, or from the generation, which counts the time of the restore.
- **Test:** `TestAnEarlyReleasesRestoreIsStillAllowedForAfterAnUpgrade` in internal/cluster/migrate
