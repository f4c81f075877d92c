# A raise took the holdout with no word
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** On 1,350 homes, a raise to all that there was left the report with no band.
- **Cause:** Only the owner knew that it would need the spare homes, and only once the target stood.
- **Fix:** Sections say how many homes they have left out, and the dry run applies the owner's own rule to each one's new part. The dialog and the command line give its note.
- **Test:** `TestARaiseSaysThatItWillTakeTheHoldout` in internal/operate/console/shown_test.go
