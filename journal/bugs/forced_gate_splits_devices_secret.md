# A forced gate split the devices' secret

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After the first step of a rotation was lost, servers exported different passwords.
- **Cause:** A state with no ring falls back on the file, which had the new secret on some servers.
- **Fix:** The file keeps the old secret until the rotation is finished.
- **Test:** `TestEveryRoleCanFollowARotationAndTheFilesKeepTheSettledSecret` in internal/server
