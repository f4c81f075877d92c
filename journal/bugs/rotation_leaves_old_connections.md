# A rotation left the old key's connections open

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** By reading (K78): whoever had connected with an old password or certificate stayed connected.
- **Cause:** Both were checked only at the start of a connection.
- **Fix:** Servers tell gateways when the secret changes, and those try each session's password again, which they now keep in memory. A server verifies its callers' certificates again when its authorities change, so links from before the switch are dialled again once. A node does not verify again a server that it dialled.
- **Test:** `TestFinishingARotationEndsTheSessionsOfOldPasswords` and `TestFinishingARotationEndsTheLinksOfOldCertificates` in internal/server
