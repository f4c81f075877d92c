# A restart makes the dispatcher forget a dead hub

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `hub_silent` cleared two hours after the plan, with the home still set back.
- **Cause:** The alarm rested on a plan that the ledger lets go.
- **Fix:** The saved models note that a plan has applied since the device's last report. Only a report clears that.
- **Test:** `TestADeadHubIsNamedLongAfterItsPlan` in internal/decide/owner
