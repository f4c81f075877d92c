# A hub whose log stalls freezes, and no program exits on an error meanwhile

- **Status:** fixed
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** With its standard error stalled, a hub stopped reporting, took no release, and left its home set back. A server that could not start, and a worker that had been removed, neither served nor exited. The count of a node's dropped lines was not JSON under `--json`.
- **Cause:** [The cure for workers](worker_with_stalled_log_keeps_shard.md) covered only nodes' ordinary lines. The hub logs under the lock that every step needs, and a program's last error was written directly.
- **Fix:** Package `nodelog` makes the log of every node and hub. Its count is an ordinary line, and a last error is given five seconds.
- **Cost:** Lines are lost while the reader stalls.
- **Test:** `TestAProgramGoesOnWhileItsLogsReaderStalls` and `TestAProgramEndsWhileItsLogsReaderStalls` in internal/base/nodelog
