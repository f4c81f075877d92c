# A spared home is counted in an earlier event

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 23 homes of 23 were counted once a later cut's recovery was planned again, and the next call was refused.
- **Cause:** As in [the past event](past_event_charged_to_homes_it_spared.md).
- **Fix:** The same.
- **Test:** `TestASmallEventUsesOnlyTheHomesThatItTakes` in internal/decide/owner
