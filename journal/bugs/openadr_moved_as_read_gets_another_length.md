# An OpenADR event that was read and moved got another length

- **Status:** fixed
- **Found by:** a test of 48357e75 on real servers
- **How it showed:** After an extension by an hour, a client moved what it had read an hour earlier. Three hours became four.
- **Cause:** Its end happened to be the one last sent, and so was taken for a repeat.
- **Fix:** A body that has the event's current `modificationDateTime` is taken at its word. Without that, the two cannot be told apart, and the documented rule stands.
- **Test:** `TestAnEventThatIsReadAndMovedKeepsItsLength` and `TestAnOldReadingOfAnEventUndoesNoShortening` in internal/operate/openadr
