# A home at its programme's limit is held during a later cut

- **Status:** open
- **Found by:** the review of 046e874a
- **How it shows:** Heaters that a limit kept out of an evening's event were held for a mean of 71 of its 180 minutes, uncounted and unpaid, under their plans for the morning's.
  With 60 of a feeder's 90 homes in the morning's cut, three seeds gave 5.7, 5.0 and 5.8 minutes. With the evening's cut on another feeder, they gave 3.3, 0 and 2.8. If the whole feeder is at its limit, the evening makes no difference.
- **Cause:** By the code, a home that is still recovering waits for the feeder's room, and its neighbours' cut leaves less of that.
- **Tried:** Nothing yet. Ending such plans before the later cut, as for an opt-out, would free a whole street uncapped. Its recovery should instead have the room that it would have had, and the promise should allow for that.
- **Test:** `TestAHomeAtItsLimitIsKnownToBeHeldInALaterCut` in internal/verify/sim/virtual, which is expected to fail
