# A paused server took the readings that had waited on it

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It woke, and undid four corrections.
- **Cause:** Only commands were checked for a pause.
- **Fix:** Readings and history are checked in the same way.
- **Test:** `TestAPausedServerDropsTheReadingsThatWaited` in internal/server/retries_test.go
