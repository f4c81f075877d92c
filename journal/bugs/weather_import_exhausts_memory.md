# A weather file with a zone in each row killed a server

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A dry run of a 63 MB file took over 1 GiB.
- **Cause:** An upload was counted by its bytes, and a zone costs about 800.
- **Fix:** A file may have 50,000 zones, and their cost is taken from the budget before it is read. Any other import counts as at least 256 bytes for each id.
- **Test:** `TestAWeatherFileHasOnlySoManyZones` in internal/operate/fleetcsv/zones_test.go
