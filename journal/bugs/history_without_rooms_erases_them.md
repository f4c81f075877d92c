# A devices' history without temperatures erased those that an earlier one gave
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** After the same power was imported again with no `indoor_c`, a preview offered 29.5 kW instead of 6.3.
- **Cause:** An hour with power replaced the kept room too, even by an unknown one.
- **Fix:** Such an hour keeps its room. If the file corrects the times, the rooms move with the power.
- **Test:** `TestAFileWithoutRoomsLeavesThoseThatWereGiven` and `TestAnyRunOfImportsTeachesWhatTheLatestFiguresWould` in internal/decide/forecast
