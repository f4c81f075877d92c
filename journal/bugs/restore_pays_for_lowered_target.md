# After a restore, a cut whose target had been lowered was paid in full

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The target was lowered after the backup, which was restored an hour after the cut. The homes gave 40 kWh, their rows paid 124, and none was held.
- **Cause:** The backup's plan was taken as made until the end of the cut in the plan that came back. A lower target changes the depth, and not the end.
- **Fix:** Minutes that rest on a stand-in's depth are held, unless no plan is missing, the total measures them, or [the feeder's rooms bear them out](../rows-held-for-a-ruling.md#how-deep-it-was).
- **Cost:** An unchanged cut also needs a ruling, if plans were lost and its devices returned over a quarter of an hour after the cut.
- **What is left:** Rooms do not show a small change. The first cure also missed [large ones](restore_overpays_halved_target.md).
- **Test:** `TestATargetThatMovedAfterTheBackupIsPaidAsMadeOrHeld` in internal/decide/owner
