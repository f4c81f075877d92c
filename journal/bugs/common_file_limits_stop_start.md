# A server did not start with an open-file limit of 65,536

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It said that it could not hold its connections.
- **Cause:** The server and its gateway divided the limit by different sums.
- **Fix:** The server only says how many files it keeps, and the gateway takes what is left.
- **Test:** `TestAnyOpenFileLimitLeavesRoomForDevicesAndTheStore` in internal/edge/gateway
