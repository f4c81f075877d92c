# The command line took the time from a server with a wrong clock

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A gated server was two hours ahead. A call with ten minutes' notice was admitted by the others for 130 minutes ahead.
- **Cause:** The first status that answered gave the time, whatever its health.
- **Fix:** A status says when its time is unsure, and the client then asks the others. A time with no offset waits for a server that is sure, and is refused after 30 s.
- **Test:** `TestTimesComeFromAServerThatIsSureOfThem` in internal/operate/cli/repeat_test.go
