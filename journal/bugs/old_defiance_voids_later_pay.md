# A device that had ignored an earlier plan earned nothing for a cut that it kept

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** It won trust back 30 minutes into a cut, and its row stayed at zero.
- **Cause:** Any minute of distrust in the cut voided the row for good.
- **Fix:** Only ignoring a plan in this cut does. Distrust from before voids it if it lasts to the cut's end.
- **Test:** `TestADeviceThatWinsTrustBackInACutIsPaidUnlessItIgnoredThatCut` in internal/decide/settle
