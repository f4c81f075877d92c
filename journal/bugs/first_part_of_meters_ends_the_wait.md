# Two meters on a street ended the wait for the other eighteen

- **Status:** fixed
- **Found by:** a test of the fixes to pay
- **How it showed:** A delayed export came after the next one, in two batches. Rows became final on the first, with the meters of 116 homes of 1,160.
- **Cause:** A home with no readings of the event did not count as unread, once any home on its street had them.
- **Fix:** It counts as unread if its street's readings have passed the event's hours.
- **Cost:** Such a street holds its feeder's rows for the full 48 hours if most of its wanted homes are never read.
- **Test:** `TestAFewOfAStreetsMetersDoNotEndTheWaitForTheRest` in internal/decide/settle
