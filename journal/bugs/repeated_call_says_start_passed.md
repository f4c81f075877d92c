# The repeat of a call said that its start had passed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The event was cutting, and the advice to choose a later start would have made a second.
- **Cause:** The command previewed first, which knows nothing of request ids.
- **Fix:** Given an id, it looks for the event first, and then neither previews nor asks. Extensions, sheds and confirmations do the same.
- **Test:** `TestAYesIsForWhatWasShown` in internal/operate/cli/repeat_test.go
