# A restored cluster sent the plan of a suspended event to a device that never had it

- **Status:** fixed
- **Found by:** `TestRestores`, on fresh seeds
- **How it showed:** The device held the cut until its withdrawal came.
- **Cause:** An owner sends every plan that is unanswered.
- **Fix:** A first plan from before the restore is not sent once its cut no longer stands. Holding back later plans too was tried, and left nine seeds of 2,000 with cuts that were never withdrawn.
- **Test:** `TestASuspendedPlanIsNotSentToADeviceThatNeverHadIt` in internal/decide/owner
