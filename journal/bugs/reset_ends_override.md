# Resetting a device's credential ended its resident's override

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** After `credential reset`, an overridden home was held again: at once if its old plan could still be adopted, and otherwise within 15 minutes. A released home lost its mark too.
- **Cause:** The reset cleared the end of the override, since the device had forgotten it, and the old plan was offered again.
- **Fix:** The override or release stays, and the device is sent a plan with no caps in place of the old one. A thermostat that replaced an overridden one was held too, and now takes over its override.
- **Test:** `TestAnAnnouncedResetEndsNoOverrideOrRelease` in internal/decide/owner/reset_test.go
