# A tank's own restart is recorded as an override

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A switch turned itself on while the hub was dead.
- **Cause:** Any change that the hub did not make was the resident's.
- **Fix:** If the tank was near its floor before or after, it is a floor run. One that was drained and filled again wholly unseen still passes for an override.
- **Test:** `TestATankIsToldAsItIs` in internal/hub/steward
