# A cancel in preheating did not say when its turns end

- **Status:** fixed
- **Found by:** the independent test of the fixes to events
- **How it showed:** `recovered_by` was absent from the answer, though plans lasted five more hours. After a first mend it said 05:00, for plans that ended at 21:00.
- **Cause:** The answer left it out if no cut was left, and the shards counted only silent devices' plans. The dry run took every plan as fixed, and so rehearsed none.
  The late end was that of the old plans. A section books its answer to a cancel one entry before the new plans, and the owner replied between the two. In a freeze, or beside a call that was being decided, it replied at once, to a cancel in the cut too.
- **Fix:** Shards count the plans of homes that take turns, and a rehearsal may move the plans of the event that it changes. The owner waits for the second entry. Where a device in touch then still has its old plan, the end comes from a rehearsal, as in the dry run.
- **Cost:** That rehearsal delays the section's part of the answer by about one round of planning. It delays no plan.
- **Test:** `TestACancelInPreheatingSaysWhenTheTurnsEnd` and `TestACancelsAnswerNamesTheEndOfThePlansThatItBrings` in internal/decide/owner
