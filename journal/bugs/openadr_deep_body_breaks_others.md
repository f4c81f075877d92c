# A deeply nested program made every list unreadable
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An attribute 9,997 deep was stored and handed to all.
- **Cause:** OpenADR bodies skipped the API's check of depth.
- **Fix:** They pass the same checks as every route, and an attribute's values must be those of the standard.
- **Test:** `TestWhatIsNotUnderstoodChangesNothing` in internal/operate/openadr/events_test.go
