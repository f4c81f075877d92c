# Some of Pebble's errors were taken for worse than they were

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** A store in a later format was called damaged, with advice to move it aside. One failed compaction, or a file system that cannot say how full it is, stopped the server.
- **Cause:** Every failure to open that was not the system's counted as damage, and every background error as the disk's end.
- **Fix:** The format's marker is read first. A background error stops the server at once only for damage or a full or read-only disk, and otherwise once it has repeated for 5 seconds with no work done.
- **Test:** `TestAStoreOfALaterFormatIsNotCalledDamaged` and `TestErrorsThatPassStopNothing` in internal/cluster/replica/store
