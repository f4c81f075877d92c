# A charger that ignores a TriggerMessage is never reached

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It sent samples, and stayed out of reach.
- **Cause:** One unanswered optional call failed the whole preparation.
- **Fix:** Silence counts as a refusal of that call.
- **Test:** `TestAChargerThatIgnoresTriggersIsReadAndStarted` in internal/hub/ocpp
