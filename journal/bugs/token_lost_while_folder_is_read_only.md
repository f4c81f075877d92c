# A read-only folder lost ecobee's refresh token

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The account stayed locked out after the folder was mended.
- **Cause:** The next refresh read the old file, and not the token that was unsaved.
- **Fix:** It uses the unsaved one, unless a person has replaced the file. Requests go on meanwhile, and `bridge_cannot_save` is raised.
- **Cost:** The token is still lost if the bridge stops before the folder is mended.
- **Test:** `TestARefreshTokenOutlivesAStopAndAFolderThatCannotBeWritten` in internal/bridge/ecobee
