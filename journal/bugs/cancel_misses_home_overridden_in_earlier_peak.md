# A cancel misses homes that overrode the peak before

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With links lost 45 minutes after the cancel, 6 homes of 6 were held for the whole cancelled hour, and none was outstanding.
- **Cause:** As in [the override that hid the next peak](override_hides_next_peak_from_its_cancel.md).
- **Fix:** The same.
- **Test:** `TestAChangeToTheNextPeakReachesHomesThatOverrodeThisOne` in internal/decide/owner
