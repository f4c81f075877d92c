# A small revision of the weather let two mild days replace all that was known of a house
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** A thaw's weather was revised by 0.2 °C, and 54 of its hours were imported again. The forecast for a cold night went from 201 to 266 kW.
- **Cause:** Any difference in a file of 48 hours cleared the house, which then learned from that file alone.
- **Fix:** A house starts again from all the hours that are kept, and gives up more than six hours of reports only for a correction that would move its loss by 2%. Indoor temperatures are now kept too, [at a cost](../histories-in-parts.md).
- **Test:** `TestMildDaysThatComeAgainLeaveWhatColdOnesTaught` and `TestASmallRevisionLeavesWhatReportsHaveTaught` in internal/decide/forecast
