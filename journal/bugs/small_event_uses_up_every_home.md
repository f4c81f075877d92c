# Until it ends, a small event uses up homes that it does not take

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 59 homes of 80 had no plan and were said to have served it, so a later call was refused.
- **Cause:** An unfinished event counted for every home in its scope.
- **Fix:** Before its start it counts for the homes that its promise rests on, and after that for those with a plan.
- **Test:** `TestASmallEventUsesOnlyTheHomesThatItTakes` in internal/decide/owner
