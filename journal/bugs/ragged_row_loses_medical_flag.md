# A stray comma moved a medical flag into the notes
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `h21,t0,,yes,` under four headers was accepted, and the home was not medical.
- **Cause:** Surplus cells were ignored if blank, and so were missing ones under blank headers.
- **Fix:** A row must have the header's count of cells. History and weather may differ by blank cells at the end, if every row does. The cost: a fleet's file with a separator after every row, but not after the header, is refused, since it looks the same as this bug.
- **Test:** `TestNoMedicalFlagIsLostInSilence` in internal/operate/fleetcsv/misread_test.go
