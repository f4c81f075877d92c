# A restore revived an ended order in silence

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** An order that had been ended since the backup held homes again, and nothing named it.
- **Cause:** A restore knew only of events.
- **Fix:** A backup cannot know of the end. Suspending every order, as events are, would leave transformers unprotected, which is the greater harm. So orders stand, and `orders_restored` names them for a day.
- **Test:** `TestARestoreNamesTheOrdersThatItBringsBackAndReusesNoNumber` in internal/state/control
