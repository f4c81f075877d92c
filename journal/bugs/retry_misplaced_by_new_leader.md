# Under a new leader a retry undid a later change, or was refused for good

- **Status:** fixed
- **Found by:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` at 694f2a2, and then reading the code
- **How it showed:** A retry got 503, "cannot tell which came first", at every attempt. With the new leader's wall clock 1.5 s ahead, which is within tolerance, a retried unfreeze undid a later freeze.
- **Cause:** A new leader placed its predecessor's commands by their dates on its own clock, with half a second of doubt on one side and none on the other.
- **Fix:** [Commands carry their leader's timer](../a-requests-place.md#from-an-age-to-an-index), which the other servers compare with their own every 2 s. The doubt is then a round trip.
- **Test:** `TestARetryKeepsItsPlaceUnderALeaderWithAnotherTime` in internal/server, and `TestDatesAreReadWithAllowanceForTheOtherClocks` in internal/cluster/host
