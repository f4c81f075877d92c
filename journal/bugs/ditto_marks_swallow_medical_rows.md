# Two ditto marks swallowed the rows between them
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four of seven listed homes stayed unflagged after a 200.
- **Cause:** All between two quotes is one cell in CSV, and nothing looked into an ignored column.
- **Fix:** A row is refused if its first line and a later one would each be a whole row without the quotes. Ordinary notes of several lines still load. Homes that sorting has left above the header were lost in the same silence, and are refused too.
- **Test:** `TestNoMedicalFlagIsLostInSilence` in internal/operate/fleetcsv/misread_test.go
