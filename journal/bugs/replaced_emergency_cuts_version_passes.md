# The version of a replaced emergency cut passed for its successor's

- **Status:** fixed
- **Found by:** the review of cbbc8270
- **How it showed:** A version that was read by the old number, after the renumbering, let a change undo a later extension.
- **Cause:** Being replaced is a revision too, and [the first fix](late_change_follows_emergency_cut.md) did not count it.
- **Fix:** It counts.
- **Test:** `TestALateChangeIsRefusedThoughItsShedGoesOnUnderANewNumber`
