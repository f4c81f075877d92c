# A read-only card leaves a home set back

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The hub exited at every start.
- **Cause:** It opened its lock for writing, and had to make its socket.
- **Fix:** It locks for reading, and runs without the socket.
- **Test:** `TestAHubThatCannotMakeItsSocketGivesBack` in internal/hub
