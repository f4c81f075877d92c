# The Go client never leaves a frozen server

- **Status:** fixed
- **Found by:** a script that freezes real servers
- **How it showed:** With a `Patience` of 10 s, every request went to the same frozen server and failed.
- **Cause:** One attempt used up the patience, and the server to try first changed only on an answer.
- **Fix:** It also changes on a failure.
- **Test:** `TestTheNextRequestPassesAServerThatUsedUpTheLast` in client
