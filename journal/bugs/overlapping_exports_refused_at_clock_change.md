# Overlapping exports were refused when the clocks went back

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** A file with that night twice was refused for "another value for the same time".
- **Cause:** The second copy of 02:00 was taken for a second pass of it.
- **Fix:** Copies are dropped first. The rows beside that hour say how many there are.
- **Test:** `TestExportsMayOverlapOnTheNightThatTheClocksGoBack` in internal/operate/fleetcsv
