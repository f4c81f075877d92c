# Read-only storage kept a stored override from being sent
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** No report in a day carried the note.
- **Cause:** No note was sent while anything was unsaved, and the boot count always was.
- **Fix:** Notes up to the last one saved are sent.
- **Test:** `TestSavedNotesAreSentThoughNothingMoreCanBeSaved` in device/care_test.go
