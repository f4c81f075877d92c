# A leader whose disk hung as it was elected kept its shard

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Changes to the shard got 503.
- **Cause:** Only an established leader could hand over, and its heartbeats went on.
- **Fix:** A leader whose write has taken four seconds falls silent and does not stand, if the others make a majority with disks that work.
- **Test:** `TestALeaderWhoseDiskHangsAsItIsElectedIsReplaced` in internal/verify/sim/cluster
