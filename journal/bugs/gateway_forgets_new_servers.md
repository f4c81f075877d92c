# A gateway forgot the servers that it had learned of

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** Once those of its invitation had gone, it never found the cluster after a restart.
- **Cause:** Addresses were kept only in memory.
- **Fix:** It keeps them in its directory.
- **Test:** `TestAGatewayStartsAgainAfterTheServersOfItsInvitationHaveGone` in internal/server
