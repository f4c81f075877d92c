# A heater with no turn and a slot in the past keeps a cancelled cut
- **Status:** open
- **Found by:** `TestOrdersThatOnceFailed`, in seed 22003016, for a while after local rounds kept to the promise
- **How it showed:** Eighteen minutes after a cancel, a reachable heater had been sent nothing, and was still to be held off for 95 minutes.
- **Cause:** Its plan had no turn, and had kept the slot of an earlier event, which had passed. So `cutGoesOn` in internal/decide/reconcile/leave.go is false, and it only shares in turns, of which it gets none. Why the planner sent nothing either was not traced.
- **Fix:** None. Letting it go without turns where it lacks room for good did not mend that seed.
- **Test:** None yet. Unrelated changes have since shifted the seed, which passes.
