# A cancel in preheating does not say when its turns end

- **Status:** open: the answer names the end now, but its dry run may not
- **Found by:** the independent test of the fixes to events
- **How it showed:** `recovered_by` was absent from the answer, though plans lasted five more hours.
- **Cause:** The answer left it out if no cut was left, and the shards counted only silent devices' plans. Why the rehearsal finds no end is not traced.
- **Fix:** Shards count the plans of homes that take turns, and the answer passes that on.
- **Test:** `TestACancelInPreheatingSaysWhenTheTurnsEnd` in internal/decide/owner, whose dry run is expected to fail
