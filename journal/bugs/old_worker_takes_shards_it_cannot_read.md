# A worker of the last release was given shards that it could not read

- **Status:** fixed
- **Found by:** a test of the operator's tools, on the first build of format 8
- **How it showed:** After `finish-upgrade --without-absent`, or a restore in mid-upgrade, it got a shard five times a second. A medical home there stayed held.
- **Cause:** Nothing compared a worker's format with the level, and a lease that was given back at once was no failure.
- **Fix:** Such a worker gets no shard, and `worker_down` says why. Giving a lease back before it had an owner is a failure.
- **Test:** `TestAWorkerThatCannotReadTheClustersFormatIsGivenNoShard` in internal/cluster/host
