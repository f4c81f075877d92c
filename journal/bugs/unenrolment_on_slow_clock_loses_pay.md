# A home that is unenrolled or released on clocks that are behind can lose minutes that it gave
- **Status:** fixed
- **Found by:** a review of 542fd40
- **How it showed:** All servers restart in a cut, behind by less than the outage and 7 minutes. A home that is unenrolled before any device speaks is settled only until their time. One that is released gets nothing if their time is before the cut.
- **Cause:** A shard dates these by the clocks, and corrects only dates that lie in the future.
- **Fix:** Each keeps its owner's timer, and the home's energy is not booked until that gives the date. An earlier attempt held up the home's booking, and dated its unenrolment when the time was found. In the owner's test rig, on clocks 20 minutes behind, that paid the right 0.67 kWh instead of 0.38 if devices returned at once. If they returned 30 minutes later it paid 1.12, on right clocks too, so it was dropped.
- **Test:** `TestAHomeThatLeavesWhileTheTimeIsInDoubtIsPaidAsOnAKnownTime` in internal/decide/owner
