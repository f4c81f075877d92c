# A history with a wide, unused column passed the budget for imports

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** A file of 960 MB counted as 4 MB, and took a server past 1 GiB.
- **Cause:** Each id was part of its row's text, and kept all of it in memory.
- **Fix:** Names are copied.
- **Test:** `TestAnIDKeepsNoMoreOfItsRowInMemory` in internal/operate/fleetcsv
