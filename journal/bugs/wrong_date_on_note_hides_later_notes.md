# A note dated a year ahead hid later ones
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a reset, a note was confirmed and not recorded.
- **Cause:** The latest time on record took any date.
- **Fix:** Dates in the future, and plans that were never issued, move no mark.
- **Test:** `TestANoteDatedAheadHidesNoLaterLife` in internal/state/shard/notes_test.go
