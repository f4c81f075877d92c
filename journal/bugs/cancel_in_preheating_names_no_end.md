# A cancel in preheating does not say when its turns end

- **Status:** open: the dry run is mended, but the answer's end can be hours too late
- **Found by:** the independent test of the fixes to events
- **How it showed:** `recovered_by` was absent from the answer, though plans lasted five more hours.
- **Cause:** The answer left it out if no cut was left, and the shards counted only silent devices' plans. The dry run took every plan as fixed, like one whose order is another feeder's, and so rehearsed none.
- **Fix:** Shards count the plans of homes that take turns, and the answer passes that on. A rehearsal may move the plans of the event that it changes.
- **What is left:** On a real server the dry run said 21:13 and the answer 05:00. An hour later the last plan ended at 21:00. The answer reads the ledger after one wave, when old plans may still stand. That is not confirmed.
- **Test:** `TestACancelInPreheatingSaysWhenTheTurnsEnd` in internal/decide/owner, and knownbugs/peaks/cancel_in_preheating_names_no_end.py for what is left
