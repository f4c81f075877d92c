# A restore hid pickups that were running

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** A medical home stayed on its schedule with nothing outstanding, and no plans took over.
- **Cause:** Only the note of the power cut began a pickup, and the lost cluster had acknowledged that.
- **Fix:** A doubted device that reports a fallback is charged for its schedule from when it started.
- **Test:** `TestAnExclusionEndsAPickupThatARestoreLost` and `TestPlansTakeOverFromAPickupThatARestoreLost` in internal/decide/owner
