# An ask of 0 in the console called all that was available
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The API and the command line refuse 0.
- **Cause:** The screen took 0 for a blank.
- **Fix:** It says that the ask must be above 0, and offers no call.
- **Test:** `TestACallIsWhatItsFormAndDialogSay` in internal/operate/console/calls_test.go
