# An unknown scope in the address planned for the whole fleet
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The preview covered every home.
- **Cause:** The form had no box for the name, and so dropped it.
- **Fix:** The name keeps a box, and the server refuses it.
- **Test:** `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console/confirmed_test.go
