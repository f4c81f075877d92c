# A command gives up behind three frozen servers

- **Status:** fixed
- **Found by:** a script that freezes real servers
- **How it showed:** Four servers of seven answered, and `rebound event list` reached none.
- **Cause:** Each frozen server took 10 s of the 30.
- **Fix:** Where there are several servers, a handshake gets half of an attempt's time.
- **Test:** `TestARequestPassesThreeFrozenServers` in client
