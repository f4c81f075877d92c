# A lower target does nothing after a restore

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After a restore with one device in twenty silent, a cut of 90 kW was lowered to 24. The target was admitted, no home was outstanding, and the cut stayed at 90 to 117 kW.
- **Cause:** A transformer that waits for a silent device keeps its cuts as they are planned, since turns that it gave back could never be taken again. Only a cancel or a risk to comfort reopened them.
- **Fix:** So does a moved target that the plans in force pass by a quarter and the thermostats' swing (`findSurplus`). That alone left 61 kW, because each silent device counts as drawing its rating throughout, and its neighbours made up for that. The ledger still charges it so, but a moved target takes it at its usual draw.
- **Cost:** The cut comes down to about 40 kW, against 33 with no restore. The silent homes go on with their old plans, and waiting transformers get no trims. `expected_kw` does not count on those homes, so it read 20 and raised `event_short`.
- **Test:** `TestALowerTargetComesIntoForceAfterARestore` in internal/decide/owner
