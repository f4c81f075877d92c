# `device conform` failed a device that leaves out `at`
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** It said that the device's clock read 1970.
- **Cause:** The check of its time did not allow for a field that is optional.
- **Fix:** That check is skipped for such a device. The check that it ends a hold on time still tries its clock.
- **Test:** `TestADeviceThatLeavesOutAllThatIsOptionalPasses` in internal/verify/conform
