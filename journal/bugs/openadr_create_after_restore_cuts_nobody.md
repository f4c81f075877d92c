# A create after a restore got 201 and cut nobody
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The same body returned the suspended event, even long after its successor had ended.
- **Cause:** An event with a successor counted as open for ever.
- **Fix:** The last of the line decides. The body of a suspended event gets 409.
- **Test:** `TestAnEventIsFollowedThroughARestore` in internal/operate/openadr/events_test.go
