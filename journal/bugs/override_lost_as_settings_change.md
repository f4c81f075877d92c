# An override is lost as a hub's settings change

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The command said that the device was overridden, and it stayed held.
- **Cause:** It reached the old steward after a new one had read the store.
- **Fix:** A steward lives on across changes of settings.
- **Test:** `TestAReleasedFolderOpensInMidCutAndOutlastsDamage` in internal/hub
