# Plans that are made before a cut can end in a peak most of a day later

- **Status:** open
- **Found by:** [the check after bookings](../the-check-after-bookings.md), on drawn nights
- **How it shows:** With baseboards in light air and water heaters, a wave in preheating books 107 to 116% of the no-event peak for the last half hour before plans must end, 14 to 18 hours after the cut. It raises `new_peak`, and fails `booked_peak`. Later rounds end the plans hours sooner, so the peak would come only if links stayed down for that long.
- **Cause:** It came with [keeping room in hand](../only-the-room-that-is-needed.md), or with a change of the same days: four seeds did not trip before, and three do now. The simulation holds homes until the deadline. The plans, read back, draw more in that last step than the simulation that made them. I guess that their staggered ends are read as whole steps.
- **Fix:** None. Keeping no room in the last four hours took one night from 109 to 107%, and left another at 116.
- **Test:** `TestPlansMadeInPreheatingStillEndInABookedPeak` in internal/verify/sim/virtual is expected to fail
