# One stray reading voided a week of history
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 337 readings were said to be used, and the usual load was 0 kW.
- **Cause:** The interval was the greatest common divisor of all gaps, so every hour had holes.
- **Fix:** The interval is that of the latest steady run, or the median. A reading covers the time since the last unless some were lost, and those in hours with holes are named.
- **Test:** `TestOddlySpacedReadingsKeepTheirHours` in internal/operate/fleetcsv/misread_test.go
