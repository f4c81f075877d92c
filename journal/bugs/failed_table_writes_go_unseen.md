# A server whose tables could not be written stayed healthy

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 1,300 writes failed, and only its log told.
- **Cause:** Pebble repeats a failed flush for ever, and nobody listened.
- **Fix:** A failure in the background stops the server.
- **Test:** `TestAFailedFlushIsReported` in internal/cluster/replica/store
