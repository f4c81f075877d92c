# A yes went through after another operator had changed the thing

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A limit of 120 kW undid an emergency derating to 30 kW.
- **Cause:** Only the questions about homes, events and settings expected a version.
- **Fix:** A shed and a confirmation expect the version too. A derating, reset or revocation counts as sent before its question, so any change meanwhile overtakes it.
- **Test:** `TestAYesIsForWhatWasShown` in internal/operate/cli/repeat_test.go
