# Plans that were made before a cut ended in a peak most of a day later

- **Status:** fixed
- **Found by:** [the check after bookings](../the-check-after-bookings.md), on drawn nights
- **How it showed:** With baseboards in light air and water heaters, plans booked 107 to 134% of the no-event peak for the last half hour before they had to end. With links cut for good, homes then drew 107 to 119%.
- **Cause:** The simulation kept its margins all night, so tanks and walls still owed when plans had to end. My first guess, that staggered ends were misread, was wrong.
- **Fix:** A round that foresees a peak [spends those margins before it](../no-peak-at-the-end.md).
- **Test:** `TestPlansMadeInPreheatingEndInNoPeakIfTheyAreTheLast` and `TestPlansThatEndADayAheadBookNoPeak` in internal/verify/sim/virtual
