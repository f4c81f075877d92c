# A dialog stayed disabled after the network came back
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Confirm could not be pressed.
- **Cause:** Consequences that got no answer were never asked for again.
- **Fix:** They are asked for every 2 seconds while the dialog is open.
- **Test:** `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console/confirmed_test.go
