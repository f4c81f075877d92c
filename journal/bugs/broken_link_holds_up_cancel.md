# A broken link kept a cancel from the devices of one server

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 56 of 60 homes still held the cut after 20 s.
- **Cause:** The relay had no detour.
- **Fix:** A gateway that cannot reach a server has another pass its connection on, and goes back to the link once that works. A link that dies in silence is noticed after five seconds.
- **Test:** `TestAnOwnerBehindABrokenLinkIsReachedThroughAnotherServer` in internal/edge/gateway
