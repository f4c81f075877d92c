# A change of settings counts seen time again

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It added 280 Wh to a held heater.
- **Cause:** The new steward counted from the last save.
- **Fix:** A steward lives on across changes of settings.
- **Test:** `TestAReleasedFolderOpensInMidCutAndOutlastsDamage` in internal/hub
