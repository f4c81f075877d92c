# A new key stopped a gateway's renewals

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It followed no rotation until it was restarted.
- **Cause:** Servers sign the key that a connection was made with.
- **Fix:** A certificate for another key makes the gateway connect again.
- **Test:** `TestAGatewayWithANewKeyFollowsARotation` in internal/server
