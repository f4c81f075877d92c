# After a correction by daily files, the houses could no longer be corrected

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast stayed at 165 kW where 201 was true.
- **Cause:** A short file changed the kept figures but not the house, so the whole week then looked like a repeat.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast
