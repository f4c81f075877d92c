# OpenADR lost an event that was confirmed after a restore
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It showed no length and an empty report while homes were cut, and could not be shortened.
- **Cause:** The confirmed event has another number and request id, and only a cancel followed it.
- **Fix:** Every read links a document to the whole line of events. The first gives the id, and the last the cut.
- **Test:** `TestAnEventIsFollowedThroughARestore` in internal/operate/openadr/events_test.go
