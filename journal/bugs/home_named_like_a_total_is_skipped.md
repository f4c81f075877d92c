# A home named Total Care 12 was skipped as a summary
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its medical flag was not imported, with a note and a 200.
- **Cause:** A label in the id's cell and one blank cell made a summary.
- **Fix:** A row is no summary if its id is enrolled, if it has a word as its flag, status or kind, or if its id is more than a plain label and it names what it belongs to.
- **Test:** `TestNoMedicalFlagIsLostInSilence` in internal/operate/fleetcsv/misread_test.go
