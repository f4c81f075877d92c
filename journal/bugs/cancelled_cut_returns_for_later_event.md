# Plans for a later event held homes through a cancelled cut

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Half of the homes were off for the cancelled half hour.
- **Cause:** The planner took any capped home as held, and rationed it towards the later cut.
- **Fix:** Until the preheating of the first cut that stands, the planner leaves a plan as it is.
- **Test:** `TestNoPlanForALaterEventBringsACancelledCutBack` in internal/decide/owner
