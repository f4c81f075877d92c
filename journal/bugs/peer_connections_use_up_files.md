# Calls to a stalled peer used up a server's files

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It exited when it could not open a spool.
- **Cause:** Each call took a connection of its own, and a failed capture was fatal.
- **Fix:** Calls share HTTP/2 connections, and a failed capture fails only its snapshot.
- **Test:** `TestCallsShareAFewConnections` in internal/cluster/replica/peer
