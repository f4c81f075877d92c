# A gateway that was invited again kept a lost authority

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** After a restore from before a rotation, it stayed down until a device connected.
- **Cause:** It read its files again only after it had accepted a server.
- **Fix:** It reads them first.
- **Test:** `TestADiallerTakesUpNewAuthoritiesBeforeItJudgesAServer` in internal/server
