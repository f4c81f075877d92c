# A heater with no turn and a slot in the past keeps a cancelled cut
- **Status:** fixed
- **Found by:** `TestScriptsThatOnceFailed`, in seed 22003016, for a while after local rounds kept to the promise
- **How it showed:** Eighteen minutes after a cancel, a reachable heater had been sent nothing, and was still to be held off for 95 minutes.
- **Cause:** Its plan had no turn, and had kept the slot of an earlier event, which had passed. So the reconciler saw no slot to move, and it only shared in turns. A shared turn needs room for a second beside it, and the transformer had room for one. Why the planner sent nothing either was not traced.
- **Fix:** Such a plan counts as having the slot that it would have named otherwise (`leaver.slot`), so it gets a first turn as its neighbours do. An earlier attempt, to let it go without turns where it lacks room for good, did not mend that seed.
- **Test:** `TestCancelEndsTheCutOfAHomeWithNoTurnWhoseSlotHasPassed`. Unrelated changes have shifted the seed. On the code that showed it, it passes with this fix.
