# A cancelled peak is carried out in homes that overrode the one before

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Five residents overrode the first of two peaks, the second was cancelled, and links then failed. All five were kept off through it, with nothing outstanding. `cancel_misses_home_overridden_in_earlier_peak` showed the same.
- **Cause:** The reconciler only moved the plan's `cut_end`, and left its caps to the planner, which moves no overridden device. The override then seemed to outlast every cut.
- **Fix:** The reconciler withdraws such holds itself, from the end of the override. A home is outstanding while its plan reaches into cancelled minutes that the override does not cover.
- **Test:** `TestAChangeToTheNextPeakReachesHomesThatOverrodeThisOne` in internal/decide/owner
