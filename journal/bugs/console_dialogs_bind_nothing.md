# Two of the console's dialogs act on what has changed since they were shown

- **Status:** fixed
- **Found by:** going through every dialog
- **How it showed:** An emergency cut was made on top of a colleague's without a word. *Abandon* of a key rotation would, after a colleague's switch, have undone the switch.
- **Cause:** Neither request has a version, and a dialog looked again only after 20 seconds.
- **Fix:** Both look again as they are confirmed. A change within that one round trip is still not caught.
- **Test:** `TestEveryDialogIsBoundToWhatItShowed` in internal/operate/console, which fails for a dialog that it does not know
