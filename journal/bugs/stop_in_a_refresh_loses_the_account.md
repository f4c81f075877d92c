# A stop during a refresh lost ecobee's refresh token

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After a SIGTERM, the account was refused for good.
- **Cause:** The request for a token was cancelled with the one that needed it.
- **Fix:** It is waited for, and its answer saved.
- **Cost:** A stop can take 30 s. A crash in that moment still loses a token that works only once.
- **Test:** `TestARefreshTokenOutlivesAStopAndAFolderThatCannotBeWritten` in internal/bridge/ecobee
