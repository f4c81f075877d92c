# A server from before a forced gate made a member exit as removed

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** A name was removed, the gate was forced, and the name was invited again. When the missing server returned, or any server replayed its log, the new gateway or server exited with status 3.
- **Cause:** A removed name also loses the invitations of later generations. To a list from before the forcing, the new invitation was one of those, and one server's refusal is final.
- **Fix:** An invitation is refused as too new only by a server that is in touch with a majority, and for good only after it has caught up with the control group. Other servers let it in, since their gate may be waiting for it.
- **Test:** `TestAServerFromBeforeAForcingEndsNoNodeThatWasInvitedSince` in internal/server
