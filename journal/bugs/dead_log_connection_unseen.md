# A dead connection for entries was never opened again

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A follower answered no read, and counted as healthy.
- **Cause:** Streams go one way, and probes have another connection.
- **Fix:** Each probe asks how much of each stream has been read, and a stream that stands still for three seconds is opened again. Connections for calls are pinged.
- **Test:** `TestAStreamWhoseConnectionHasDiedIsOpenedAgain` in internal/cluster/replica/peer
