# A lost plan was counted for a later event with the same id

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a second restore of one backup, the event showed 30 homes armed where 24 were.
- **Cause:** Both restores skip to the same id.
- **Fix:** An order carries the generation in which it was called, and a plan of an earlier one is no part of it.
- **Test:** `TestALostPlanIsNoPartOfALaterEventThatHasItsID` in internal/decide/owner
