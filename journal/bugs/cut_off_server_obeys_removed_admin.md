# A server that was cut off gave a removed admin new credentials

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It gave them console tickets, OpenADR tokens and `/debug/commits`.
- **Cause:** Those routes read nothing from the cluster, so nothing checked that the server was current.
- **Fix:** They make the same check as a stream. A simulation's faults are still taken, since they are how a cut is mended.
- **Test:** `TestAServerThatIsCutOffSaysWhatItCannotKnow` in internal/server/retries_test.go
