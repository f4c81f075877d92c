# After a restart, a failing provider shortened no session

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A provider answered everything with HTTP 500. After a restart of the server, an admin's session kept its 12 hours. By reading, a 503 from the page of user info did the opposite, and left an hour.
- **Cause:** Only answers to requests for tokens were judged by their status. Any failure to read the provider's description counted as down, and any of its user info as unclear.
- **Fix:** One function judges all three. If only the description fails, the last that was read stays in use, so removals are still found.
- **Test:** `TestAProviderThatFailsAcrossARestartIsJudgedByItsAnswer` in internal/server, and `TestAPageOfUserInfoThatIsDownIsNoFailure` in internal/operate/signon
