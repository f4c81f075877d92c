# A late import enrolled a device that a later one had replaced
- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** A slow import added a battery. A later one added its successor, with `replaces` naming it. Both were accepted, and the home had two.
- **Cause:** A `replaces` left a trace only if the home had that device at the time.
- **Fix:** The device that a row replaces counts as listed by that import: by its row if it has one, and otherwise by the hash of its id. The late import is refused.
- **Test:** `TestALateImportEnrolsNoDeviceThatALaterOneReplaced` in internal/state/control/skipped_test.go
