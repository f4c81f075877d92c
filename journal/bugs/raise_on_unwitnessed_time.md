# A raise could be admitted while the time was in doubt

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** By reading: only calls waited for devices to speak for the time.
- **Cause:** A raise asked nothing of an owner but a kept figure.
- **Fix:** An owner plans no raise, and no confirmed extension, in a freeze or while the time is in doubt.
- **Cost:** None.
- **Test:** `TestNoRaiseIsPlannedInAFreeze` in internal/decide/owner, for the freeze alone
