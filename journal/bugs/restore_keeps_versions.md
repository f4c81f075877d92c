# A restore changed things without changing their versions

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An edit from before it turned the webhook on again, and a confirm was checked against the wrong version.
- **Cause:** The restore did not touch the settings, and a confirm did not go by the event's revision.
- **Fix:** Both now do.
- **Test:** `TestARestoreGivesTheSettingsANewVersion` in internal/state/control
