# A restore refused a fresh volume

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** It said that it would replace a cluster's keys.
- **Cause:** `lost+found` counted as content.
- **Fix:** It does not.
- **Test:** `TestAFreshVolumeCountsAsEmpty` in internal/cluster/setup
