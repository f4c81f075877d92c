# 3.500 W was read as 3.5 W in a file with tabs
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A 3.5 kW heat pump was enrolled at 0.004 kW.
- **Cause:** Only semicolons put a point in doubt.
- **Fix:** Such a number is refused in any file that has a decimal comma, and under watts in a file with tabs or bars that shows no decimal point.
- **Test:** `TestAPointThatMayMarkThousandsIsRefused` in internal/operate/fleetcsv/misread_test.go
