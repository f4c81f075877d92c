# A correction of indoor temperatures alone changed nothing

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast stayed at 178 kW where 201 was true.
- **Cause:** Only power and weather were compared.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast
