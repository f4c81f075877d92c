# After a restore, a halved target was paid at its old depth

- **Status:** fixed
- **Found by:** a test of the fixes to pay
- **How it showed:** The target was halved after the backup, which was restored 30 minutes after the cut. The homes gave 73 kWh, and their rows paid 119, all final.
- **Cause:** Rooms bore a claim out if they lacked half of it, however little they had caught up.
- **Fix:** Rooms are asked only until a quarter of an hour after the cut, and must lack 75 to 115% of the claim. Otherwise the minutes are held.
- **Cost:** An unchanged cut whose plans were lost needs a ruling if its devices return later than that.
- **What is left:** A change within that band is not seen.
- **Test:** `TestATargetThatMovedAfterTheBackupIsPaidAsMadeOrHeld` in internal/decide/owner
