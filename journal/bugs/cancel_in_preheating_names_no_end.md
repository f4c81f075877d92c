# A cancel in preheating does not say when its turns end

- **Status:** open: the answer names an end that can be hours too late, and its dry run may name none
- **Found by:** the independent test of the fixes to events
- **How it showed:** `recovered_by` was absent from the answer, though plans lasted five more hours.
- **Cause:** The answer left it out if no cut was left, and the shards counted only silent devices' plans. The dry run names none because its rehearsal returns no plans. On a real server the answer said 04:29, and an hour later the last plan ended at 21:43. Neither is traced further.
- **Fix:** Shards count the plans of homes that take turns, and the answer passes that on.
- **Test:** `TestACancelInPreheatingSaysWhenTheTurnsEnd` in internal/decide/owner, whose dry run is expected to fail
