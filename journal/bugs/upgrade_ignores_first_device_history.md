# After an upgrade, the devices' first history taught the houses nothing

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast was 203 kW where 261 was true.
- **Cause:** Every device was taken to be in what the earlier release had imported, even if that was only meters.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast
