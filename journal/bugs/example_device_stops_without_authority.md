# The example device stopped heating if its certificate file could not be read

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** It exited at start.
- **Cause:** The link was set up first, and its error ended the program.
- **Fix:** It heats with no link, and logs why.
- **Test:** `TestTheHouseIsHeatedThoughTheAuthorityCannotBeRead` in examples/device
