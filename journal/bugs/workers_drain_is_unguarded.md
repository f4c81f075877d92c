# A worker's drain was not recorded, could be undone by a late request, and hung when repeated

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A late resume undid a confirmed drain. A repeat after a resume waited 70 seconds. The record had neither.
- **Cause:** It did not take the way of a server's drain.
- **Fix:** It does, and it waits only while the worker is drained.
- **Test:** `TestAWorkersDrainIsRecordedAndGuardedLikeAServers` in internal/server
