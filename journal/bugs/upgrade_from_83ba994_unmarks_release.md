# An upgrade from 83ba994 unmarked homes that had just been released
- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** six homes were released in a cut, and the cluster was upgraded before its book was next saved. No row was marked overridden, and the neighbours were credited 10.5 of their 12.1 kWh.
- **Cause:** settlement learns of a release from the device's diary. Format 3 has no diary, and its state was taken over as it stood.
- **Fix:** each running release gets a presumed episode when that state is handed over. Format 3 did not keep when a release began, so such an episode marks the row, and leaves it to the book whether the device gave. A shard with a running release is decoded and encoded once more at the upgrade.
- **Test:** `TestARunningReleaseOrOverrideEntersTheDiaryAtAnUpgrade` in internal/cluster/migrate/releases_test.go, and `TestAnUndatedReleaseIsMarkedAndKeepsWhatWasBooked` in internal/decide/settle/undated_test.go
