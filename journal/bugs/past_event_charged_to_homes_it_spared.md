# A home is charged with a past event that it had no part in

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** In a later cut's recovery, 27 homes got a row in a small event that had not needed them.
- **Cause:** A plan put its device on the roll of every event that it named.
- **Fix:** From format 6, a device joins an event only by a plan that applies in the rest of its cut.
- **Test:** `TestASmallEventUsesOnlyTheHomesThatItTakes` in internal/decide/owner
