# A test of followers' turns was too heavy for the race detector

- **Status:** fixed
- **Found by:** CI on a busy machine, at a load of over 100
- **How it showed:** `TestAFollowerThatWaitsForItsTurnGoesAheadOnceItIsNeeded` gave up on a write after 60 s. The group's leader had applied all that was committed.
- **Cause:** The test was wrong. To pass the 16 MiB that Raft hands an applier at once, it sent six entries of 9 MiB to three servers. Under the race detector that took 54 core-seconds, and 32 s alone on two cores.
- **Fix:** The test lowers that bound to 1 KiB, and its entries in proportion, with the same checks and limits. It takes about a second. It also no longer waits for an answer from a group that it has stuck, whose leader may have changed.
- **Cost:** None. Servers keep the bound of 16 MiB.
- **Test:** That one, in internal/cluster/replica. It failed 10 times of 10 when a waiting applier was not told that it had come to be needed.
