# Five servers fall over when 6,000,000 devices are protected at once

Open. Servers of 8 cores and 32 GiB hold that fleet at rest. A minute after `protect` for the whole grid, shards go from server to server until one runs out of memory. It happened in three runs of three. One cause has been mended since, and the size not tried again.

[The journal](../six-million-devices.md) has the runs, and what to try. It needs 15 machines, so it has no test but `scenarios/six-million.yaml` itself, run in parts.
