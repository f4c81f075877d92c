# Hours that end at :59 were paired with the wrong devices' hours
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 335 of 336 sound readings were set aside.
- **Cause:** A reading went wholly to the interval that held its last minute.
- **Fix:** Ends that are all a minute short are read as whole, and a reading is shared among the intervals that it overlaps.
- **Test:** `TestOddlySpacedReadingsKeepTheirHours` in internal/operate/fleetcsv/misread_test.go
