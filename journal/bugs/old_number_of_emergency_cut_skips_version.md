# An emergency cut's old number skips the check of its version

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two extensions by the old number both passed under one `expected_version`.
- **Cause:** The version was checked on the old event, and the change made to the new one.
- **Fix:** From format 6 the number is resolved once, before any check.
- **Test:** `TestAShedThatTakesOverIsNamedAndCheckedByItsOldNumber` in internal/state/control
