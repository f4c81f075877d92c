# A silent home that changed shards and was unenrolled in one minute was paid nothing

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Eight homes' credit fell from 4.9 kWh to none, in rows that were shown as confirmed.
- **Cause:** A retired device was booked only if it had an open stay in its present section, so the time that its old shard had handed on was never taken over.
- **Fix:** A retired device is booked as long as it has time left from a stay anywhere.
- **Test:** `TestASilentHomeThatMovesAsItLeavesIsSettledOnItsTrueDraw` in internal/decide/owner
