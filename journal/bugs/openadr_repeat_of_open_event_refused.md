# The body of an open event got 400
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was told that the event was over, while an extension was cutting.
- **Cause:** The body was judged as a new call before its event was looked for.
- **Fix:** The open event is looked for first.
- **Test:** `TestARepeatedCreateReturnsItsEventAndChangesNothing` in internal/operate/openadr/events_test.go
