# An OpenADR update with no duration undid a shortening

- **Status:** fixed
- **Found by:** a test of 48357e75 on real servers
- **How it showed:** The control room left a cut at 17:30 to 18:30. A new level with that start made it end at 20:30.
- **Cause:** The duration that was filled in counted as one that the client had given.
- **Fix:** An update that gives no length keeps the one that the event has. The end last sent also leaves a shortening alone after a move.
- **Test:** `TestAnUpdateWithNoNewEndUndoesNoShortening` in internal/operate/openadr
