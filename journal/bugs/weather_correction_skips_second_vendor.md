# After the weather was corrected, only the first vendor's houses were learned afresh

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast was 179 kW where 201 was true.
- **Cause:** The first file overwrote the transformer's record of the old weather.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast
