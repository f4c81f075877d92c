# A stand-in freed the water heaters that a promise rested on

- **Status:** fixed
- **Found by:** a test of the fixes to stand-ins, on the real programs
- **How it showed:** 60 homes, each with a heat pump and a tank, were promised 113 kW and had their plans. The owner died 14 minutes before the cut, and no server could read the models. Up to 52 tanks were then freed, and the first quarter hour gave as little as 62 kW, where a sound owner gave 118. It did not show in every run. In the owner's test rig, all 12 tanks were freed.
- **Cause:** A [stand-in](../models-that-cannot-be-read.md) knows no routine, so it expects a tank to draw nothing. A round leaves such a tank out of the cut unless it is held already, or the promise seems to be short without it. So tanks were freed whenever the heaters' cautious models seemed to keep the promise alone. Which change first exposed this is not known: b74b1ce9 passed six runs.
- **Fix:** Until its cut ends, a stand-in leaves a tank the plan that it has. It plans again if that plan is stale, as after a cancel or an exclusion, or if there is a derating, protection or doubt from a restore. The tank then still counts as worth holding. A charger that is expected to draw nothing is treated alike, though no test covers that. Keeping the plans was tried alone first, and a derating then freed every tank.
- **Cost:** A stand-in does not trim those plans, or move their turns for a lower target or a changed forecast, until the cut ends. A fresh model also doubts a tank from its first report until its first sweep. Kept plans are safe from that, but one that must be made again within that minute may still free its tank. An owner that is no stand-in is not affected by the fix, even one that learns afresh because the models are damaged everywhere.
- **Test:** `TestAStandInKeepsTheTanksThatAPromiseRestsOn`, `TestTanksStayInACutThatAStandInMustPlanAgain` and `TestAStandInStillChangesTheTanksPlansForAnOperator` in internal/decide/owner
