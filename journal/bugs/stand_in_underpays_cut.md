# Minutes that a stand-in measures stay wrongly paid after the models return

- **Status:** open
- **Found by:** a test of the fixes to takeovers and hubs
- **How it shows:** Five minutes into a cut of an hour, the owner died, and no server could read the models for 42 minutes. The final rows gave 64 kWh for a true 77. After 27 minutes of errors they gave 70 for 78, and after 9 they were right. In the owner's test rig, seven such cuts were paid from 6% less to 9% more than by a sound owner. No row is held or marked.
- **Cause:** A [stand-in](../models-that-cannot-be-read.md) commits totals whose baselines come from cautious models, and the relieving owner keeps them.
- **Fix:** None. The rows should be held for a ruling. That needs a mark in the totals, and a doubt of its own, since the present ones ask whether the cut was made and not what would have been drawn.
- **Test:** `TestAStandInIsKnownToMismeasureACut` in internal/decide/owner expects it
