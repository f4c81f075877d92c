# A series books less than its preview showed

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two peaks were shown 27.0 and 25.2 kW, and were booked 27.0 and 11.7.
- **Cause:** Each peak was previewed as if it were decided first. The booking also took the earlier peak's first plans as final.
- **Fix:** Each peak is previewed on top of what those before it would be promised. The plans of a cut that has yet to begin no longer bound a later promise.
- **Test:** `TestASeriesIsBookedAsItWasPreviewed` in internal/verify/sim/virtual
