# An extension whose answer was lost could not be taken back
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A `PUT` of the first end got 200, and the cut stayed long.
- **Cause:** The event was changed first, and the end last sent was stored by a second command, which never came.
- **Fix:** The change and the document are one command ([why](../openadr-writes.md)).
- **Test:** `TestAChangeAndItsDocumentAreMadeTogetherOrNotAtAll` in internal/operate/openadr/events_test.go
