# A date was refused where the clocks change at midnight
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The whole file was refused, medical flag and all.
- **Cause:** A date alone was read as 00:00, which that day has twice or never.
- **Fix:** `localtime.StartOfDay` gives the first moment with that date, for files and the command line.
- **Test:** `TestOptOutsBeginByTheLocalClock` in internal/operate/fleetcsv/misread_test.go
