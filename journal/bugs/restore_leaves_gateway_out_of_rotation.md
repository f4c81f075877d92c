# A restore left a gateway out of rotations

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** A gateway that joined after the backup served on, but no alarm or rotation knew of it.
- **Cause:** Only invitations listed gateways.
- **Fix:** A server lists any gateway that speaks to it with a good certificate.
- **Test:** `TestAGatewayThatTheBackupLacksIsListedOnceItServes` in internal/server
