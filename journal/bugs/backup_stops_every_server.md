# A scheduled backup that did not fit stopped each leader in turn

- **Status:** fixed
- **Found by:** trials of 5446114d with full disks
- **How it showed:** With `backups/` on the server's own disk, as it is by default, the leader stopped in mid-backup. The next leader tried at once, and stopped too. A half-written file then kept one server from starting, and no change was confirmed until room was made. No alarm named the backup.
- **Cause:** The backup waited for the disk to be full, but a server stops 256 MiB sooner. Only a deferred call removed the unfinished file. The spools in which a group's state is captured, for a backup or for a server that is behind, could do the same.
- **Fix:** Nothing that a server could do without may take the room that it needs.
  - A backup looks at the disks after each MiB, and fails with `backup_failing` before it would raise `disk_low`. A smaller margin would let a backup that just fits leave the server hours from a stop.
  - It gives up only if both the shelf and the store are short. Comparing device numbers was the first idea, but two datasets of one pool have different numbers and the same free space. This way, a server whose disk is low still backs up to other storage.
  - A spool leaves 512 MiB, and keeps the rest in memory. Failing instead would deny a nearly full cluster its backup, and a lagging server its copy, just when each is most wanted.
  - A server removes its unfinished backups before it opens its store. Their names now carry the server's, since several may share a shelf.
- **Test:** `TestABackupNeverTakesTheRoomThatItsServerNeeds` and `TestAStartRemovesOnlyThatServersUnfinishedBackups` in internal/cluster/backup; `TestASpoolLeavesTheDiskItsRoomAndLosesNothing` in internal/cluster/replica
