# A day's last row at 00:00 was misplaced when the clocks changed
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Sound files were refused as having two values for one time. With the newest row first, such rows were a day early.
- **Cause:** The row was known by coming 23 to 24 hours after the one before, and moved by 24 hours.
- **Fix:** The neighbours of all a series' midnights in the file decide, in either order, and the row moves to the next local midnight.
- **Test:** `TestADaysLastRowMayEndAtMidnightUnderItsOwnDate` in internal/operate/fleetcsv/misread_test.go
