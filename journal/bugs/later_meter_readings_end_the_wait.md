# Later readings ended the wait for those of the cut

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The night's readings came five minutes before the cut's, and the rows became final with no meters.
- **Cause:** Only a street's newest hour was looked at.
- **Fix:** The wait ends once most of each street's wanted meters have the hours around the cut.
- **Cost:** A street whose meters mostly have gaps holds its feeder's rows for the full 48 hours.
- **Test:** `TestLaterReadingsDoNotEndTheWaitForThoseOfTheCut` in internal/decide/settle
