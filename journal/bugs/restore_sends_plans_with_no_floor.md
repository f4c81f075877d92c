# Plans with no floor were sent after a restore

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Up to 20 of 60 devices heated through their holds.
- **Cause:** Ending an order copied the ledger's stand-in for an unknown plan.
- **Fix:** A device whose plan is unknown is left until it has sent that back.
- **Test:** `TestNoPlanLosesItsFloorWhenARestoreLosesTheOrder` in internal/decide/owner
