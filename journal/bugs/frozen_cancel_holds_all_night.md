# A cut of ten minutes held homes all night after a cancel in a freeze

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The last plan ended after 17 hours.
- **Cause:** Plans kept the ends that were staggered for the whole cut.
- **Fix:** Ends come forward to the deadline of the cut that was made.
- **Test:** `TestPlansEndWithinSixHoursOfAShortCutThatWasCancelledInAFreeze` in internal/decide/owner
