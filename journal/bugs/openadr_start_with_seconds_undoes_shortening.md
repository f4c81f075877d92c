# Writing an OpenADR event back undid the control room's shortening, if its start had seconds

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** A PUT that changed only the name took the cut back to its first end.
- **Cause:** Ends were compared before they were moved to whole minutes.
- **Fix:** They are compared after.
- **Test:** `TestWritingBackAnEndThatWasMovedToAMinuteUndoesNoShortening` in internal/operate/openadr
