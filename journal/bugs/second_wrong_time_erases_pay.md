# A second wrong time erased pay

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After two wrong times in a row, a finished event fell from 25 kWh to 0.
- **Cause:** There was one shelf, and every step back overwrote it.
- **Fix:** Every leap shelves the last save. Four are kept, and the last one made on a proven time is never displaced.
- **Test:** `TestAnOwnerOnTheRightTimeInheritsAllThatWasLearnedOnIt` in internal/state/shard
