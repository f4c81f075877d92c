# A confirmed call misses a new limit, and gives nothing

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It was admitted with 30 kW, and the plans of all 60 homes were then withdrawn.
- **Cause:** As in [the call after a preview](call_after_preview_passes_new_limit.md).
- **Fix:** The same.
- **Test:** `TestAConfirmedCallSeesALimitThatWasSetAfterItsPreview` in internal/decide/owner
