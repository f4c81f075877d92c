# A late note listed an override twice
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The second heater's note came after a release.
- **Cause:** Only a home's last override was remembered.
- **Fix:** All are.
- **Test:** `TestALateNoteOfAnEarlierOverrideIsNotListedAgain` in internal/operate/api/recordpage_test.go
