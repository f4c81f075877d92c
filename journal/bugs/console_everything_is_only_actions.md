# "Everything" in the record showed only operators’ actions
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With any event, no plan or note was listed.
- **Cause:** The API had no query for the whole record.
- **Fix:** `kind=all` is one. It scans the whole record, so the screen opens on operators’ actions and says so.
- **Test:** `TestAPreviewShowsWhatCanBeHad` and `TestScreensShowTrueFigures` in internal/operate/console/figures_test.go
