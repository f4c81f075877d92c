# A `PUT` that got 413 extended the event
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A text of angle brackets grew sixfold when stored, after the event had been changed.
- **Cause:** Two commands, and HTML escapes.
- **Fix:** The change and the document are one command ([why](../openadr-writes.md)). Nothing is escaped for HTML.
- **Test:** `TestAChangeAndItsDocumentAreMadeTogetherOrNotAtAll` in internal/operate/openadr/events_test.go
