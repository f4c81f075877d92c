# A slip in a season's dates resets homes' limits

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A first day that was wrong for five minutes freed homes of an event that they had served 16 days before.
- **Cause:** As in [the extended season](extended_season_resets_homes_limits.md).
- **Fix:** The same.
- **Test:** `TestLimitsThatAreSetWeeksAfterAnEventCountIt` in internal/decide/owner
