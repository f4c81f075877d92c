# A gateway that reached a peer port exited as removed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A server had moved one port up.
- **Cause:** A wrong role was refused with the same TLS alert as a revocation.
- **Fix:** Only a revoked certificate gets that alert. Any other is hung up on.
- **Test:** `TestAGatewayAtTheWrongPortIsNotToldThatItIsRemoved` in internal/server
