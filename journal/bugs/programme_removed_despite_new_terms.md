# A programme was removed though it got new terms during the question

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** This winter's limits were lost.
- **Cause:** The command sent no version.
- **Fix:** It expects the version that it read as it asked.
- **Test:** `TestAYesIsForWhatWasShown` in internal/operate/cli
