# Five servers fell over when 6,000,000 devices were protected at once

- **Status:** fixed
- **Found by:** `scenarios/six-million.yaml`, run in parts
- **How it showed:** Soon after `protect` for the whole grid, shards went from server to server until one ran out of memory.
- **Cause:** Heartbeats stopped for whole garbage collections, each silence began takeovers, and 7 GB of a server's heap was waste. [The journal](../six-million-devices.md) has the runs.
- **Fix:** Spare processors beside a slow collection, patience that grows with the state, and two savings of memory. The scenario then held, in one run.
- **Tests:** `TestOnlyASlowCollectionHasSpareProcessors` in internal/server, and `TestOnlyLargeStatesPutUpWithLongerSilence` in internal/cluster/replica/core. The savings have none.
