# An upgrade unmarked residents' overrides if the cut ended meanwhile

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Six residents overrode under 83ba994, two minutes before the servers stopped. After the upgrade no row was marked, and the neighbours got 13.3 of their 13.9 kWh.
- **Cause:** Only running releases were given an episode. An override was marked again only by a report from within the cut.
- **Fix:** A running override gets one too, dated by the device's last note.
- **Test:** `TestARunningReleaseOrOverrideEntersTheDiaryAtAnUpgrade` in internal/cluster/migrate
