# An export waited for ever on a server that stood still

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `fleet homes` was still waiting after 75 s.
- **Cause:** The client's timer stopped when the answer began.
- **Fix:** Each read is watched. A sound export can be silent for minutes, so after 5 s the client asks the server's `/healthz`, and gives up if that takes 5 s too. Imports and backups wait in the same way.
- **Test:** `TestAnExportWaitsForASlowServerAndNotForAStalledOne` in client/attempt_test.go
