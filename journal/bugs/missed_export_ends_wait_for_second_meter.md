# One delayed export had rows go final on one of a home's two meters

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** Each home had a house meter and a heat meter, and six hours of the house meters' readings were missing from the night before. The homes gave 189 kWh, the final report said -1, and rows fell from 210 to 122.
- **Cause:** Two meters counted as side by side only if one had a reading for the other's last minute. With a gap there, one seemed to have replaced the other.
- **Fix:** A meter is in use from its first reading to its last, whatever is missing between them.
- **Cost:** If a meter is taken out for a while and then put back, rows may wait their full 48 hours for the one that stood in.
- **Test:** `TestRowsWaitForAHomesSecondMeterThoughTheFirstHasAGap` in internal/decide/settle
