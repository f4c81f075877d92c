# Narrow roles could not follow a rotation

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** The profile that fetched backups got 403 from `cluster keys`, and was locked out by the switch.
- **Cause:** The route needed a viewer.
- **Fix:** Every role may read it, but only a viewer is given ids of devices.
- **Test:** `TestEveryRoleCanFollowARotationAndTheFilesKeepTheSettledSecret` in internal/server
