# Repeating an import after a restore revived a revoked password

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The leaked password was accepted and exported again.
- **Cause:** A new device began at number zero in every generation.
- **Fix:** It begins in the present generation. So a device that was enrolled after the backup needs its password exported again.
- **Test:** `TestADeviceEnrolledAfterGoingBackHasAPasswordThatIsNew` in internal/state/control
