# No alarm names a home that was set back just before its cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A hub died in the five minutes before a cut, with its heat pump set back.
- **Cause:** It reported normal mode then, and the alarm goes by the mode.
- **Fix:** It reports plan mode, at once, whenever the device has a setting of the hub's. The dispatcher also goes by the plan.
- **Test:** `TestADeadHubIsNamedLongAfterItsPlan` in internal/decide/owner
