# A corrected history did not reach homes that had moved

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast was 165 kW where 201 was true.
- **Cause:** A correction was seen by the figures that the transformer kept, which stay behind in a move.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast
