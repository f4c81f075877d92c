# A worker whose log stalled kept a dead shard

- **Status:** fixed
- **Found by:** a test of the core at b74b1ce9
- **How it showed:** Its standard error was a full pipe. A cancel never reached that shard, and alarms could not be read.
- **Cause:** A takeover logs under the shard's lock, and a worker's check-ins take no lock.
- **Fix:** A node drops lines after waiting a quarter of a second, and later says how many. A worker with a turn that has lasted a minute gives up all its shards, whatever stuck it.
- **Cost:** Lines are lost while the reader stalls.
- **Test:** `TestAProgramGoesOnWhileItsLogsReaderStalls` in internal/base/nodelog, and `TestAWorkerWhoseTurnNeverEndsIsStuck` in internal/cluster/host
