# Rows became final on one of a home's two meters

- **Status:** fixed
- **Found by:** a test of the fixes to pay
- **How it showed:** The house meters came five minutes before the heat meters. The homes gave 183 kWh, and the final report said 0.
- **Cause:** An event knew only the meters that had sent readings of its own hours, and took the first for the whole home.
- **Fix:** Rows wait while a home has sent fewer meters than were read side by side since two days before the cut.
- **Cost:** One such meter that stops holds its feeder's rows for the full 48 hours.
- **What is left:** If it has not come by then, the other meter is still taken for the whole home. So it is in provisional figures.
- **Test:** `TestRowsWaitForAHomesSecondMeterButNotForOneThatWasReplaced` in internal/decide/settle
