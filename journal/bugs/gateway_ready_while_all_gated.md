# A gateway was ready while its only server was gated

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `/readyz` was 200, and no device could sign in.
- **Cause:** Any open stream counted.
- **Fix:** Servers say whether they have caught up and have a majority.
- **Test:** `TestAGatewayIsReadyOnlyWithAServerThatIs` in internal/edge/gateway
