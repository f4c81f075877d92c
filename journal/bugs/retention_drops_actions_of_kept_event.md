# Retention dropped the actions taken during an event that it kept

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With a retention of one day, a kept event had lost the derating, the freeze and the release made in its cut.
- **Cause:** Actions were dropped by their age, before the horizon was moved back to the oldest kept event.
- **Fix:** Actions go by the same first day as the shards' rows.
- **Test:** `TestActionsAreKeptAsLongAsAnEventOfTheirDay` in internal/state/control
