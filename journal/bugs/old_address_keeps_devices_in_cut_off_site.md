# An old address kept devices in a site that was cut off

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The last device left after 124 s, against 28 s.
- **Cause:** A replaced server's host refused connections, and counted towards the majority that gave a sign.
- **Fix:** Only the servers that the cluster last named count.
- **Test:** `TestAServerThatHasGoneCountsInNoMajority` in internal/edge/relay
