# A cancel in a pickup leaves the cut in plans

- **Status:** open: partly fixed
- **Found by:** an independent trial
- **How it showed:** 45 minutes after the cancel, 53 of 60 plans still had the whole cut, with no alarm.
- **Cause:** The homes counted as preheated, though an outage had left them cold. Their holds were left to the planner, which skips devices in a pickup.
- **Fix:** An outage that outlasts the preheating before it leaves none. The cut is then withdrawn, and `not_in_force` is raised where the ledger has no room. In the same trial 1 plan of 60 keeps it, with the alarm.
- **What is left:** A device whose withdrawal is incomplete is not taken over, and follows its pickup to the end. On a tight street, up to 8 of 20 plans kept the cut for lack of room. Taking over with those plans would hold cold homes for the cancelled cut, so that was not tried.
- **Test:** `TestACancelInAPickupTakesTheCutOutOfMostPlans` and, for what is left, `TestACancelInAPickupStillDelaysItsTakeOver` in internal/decide/owner
